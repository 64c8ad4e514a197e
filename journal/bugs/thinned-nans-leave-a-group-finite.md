# A tail that had no room for all `NaN`s vouched for groups that have one

**Found by** review.

**How it showed.** One sensor has 10,000 `NaN`s, and each of 20 others has one. The bounds of the others' means were finite.

**Cause.** A tail keeps about 1,000 such rows, drawn by chance, and a group was open only if one of those was its own.

**Fix.** If the tail lacks some, every group's bounds are open, unless the argument or a condition on its own columns rules out all that the tail has, as `level <> 'NaN'` does.

**Cost.** For such a column, a condition on another one no longer closes the bounds, and `auto` reads the source.

**Test.** `NonFiniteInputsTest.aTailThatLacksSomeNaNsVouchesForNoGroup`.

A small group with far more than its share of finite outliers was staged too, among five times as many as a tail holds. Its bounds held without a change (`UnseenRowsTest`). An outlier that is written during a new scan was not staged.
