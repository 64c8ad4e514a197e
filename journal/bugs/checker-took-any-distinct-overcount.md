# The workload's checker took any overcount of distinct values

**Found by** review.

**How it showed.** By reading: `EstimateCheck` had no upper limit for a distinct count, even at 100% and on the source.

**Cause.** The count is extrapolated, so only its floor was checked.

**Fix.** A value that was seen once may stand for as many as a row does, and no more. At 100% that is the exact count.

**Left.** The checker still allows a NULL wherever the count could be 16 times the values seen. The servers compare with a higher floor, so some needless NULLs would pass.

**Cost.** None.

**Test.** `CheckerTest.aValueThatWasSeenOnceStandsForNoMoreThanARowDoes`.
