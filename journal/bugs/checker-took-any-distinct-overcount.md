# The workload's checker took any overcount of distinct values

**Found by** review.

**How it showed.** By reading: `EstimateCheck` had no upper limit for a distinct count, even at 100% and on the source.

**Cause.** The count is extrapolated, so only its floor was checked.

**Fix.** A value that was seen once may stand for as many as a row does, and no more. At 100% that is the exact count.

It allowed a NULL wherever the count could be 16 times the values seen. It now compares with the fewest values that the table can have, as the servers do, by a formula of its own that is slightly more lenient.

**Cost.** None.

**Test.** `CheckerTest.aValueThatWasSeenOnceStandsForNoMoreThanARowDoes`.

**Again, the other way round.** When the servers' rule became "within twofold" (ecea034e), the checker kept its copy of the former thresholds, and every acceptance test that checks dashboards failed on NULLs that were right. The checker now takes the bounds from `Frequencies`, applied to its own record of the sample, and keeps the lenient formula only for groups with over eight rows in doubt. After a change to what estimates withhold, run `MainJobTest`.
