# CREATE TABLE AS saved other values than its query showed

**Found by** an independent tester (a model).

**How it showed.** `exp(-49.0)` was saved as 0, and `7 / 30000000000.0` with 11 of its 19 digits. `coalesce` of a `char(3)` and a `char(2)` was saved as text with its padding.

**Cause.** The column's type was chosen before any row was seen, and values were rounded to fit it.

**Fix.** Numerics of no fixed scale wait in the spool as text. The column then gets 20 decimals, or the nearest number that holds every value whole. If 38 digits cannot, the statement fails with `22003` before it makes the table. Padding is taken off. An array shows its padding in its text, and no column holds arrays of `char(n)`, so one with a padded element is refused, with the cast that saves it.

**Rejected.** Refusing whatever does not fit 20 decimals. A share as ordinary as `1 / 30000.0` has 24.

**Cost.** The rows of such a statement pass through the spool twice; not timed. `stddev(ms / 60.0)` and a product of two quotients have 40 decimals, and so now have to be rounded.

**Test.** `StoredValuesTest.aSavedQueryKeepsEveryDigitAndNoPadding`.
