# The automatic rate overlooks an infinity that is not sampled

**Found by** an independent tester (a model). **Open.**

**How it showed.** `sum(w)` gave 174,451 from a 10% sample, where the source gives `Infinity` or `NaN`. A value of 1e300 sends the query to the source.

**Cause,** by reading. A tablet's tail takes only rows whose priority is finite, and `FollowTails` lists only finite values. So no bound learns of the row.

**No fix was tried.** Such rows must enter the tails without crowding out the finite ones, and gateways of 0.4 read the same reports.

**Test.** `OpenAnswersTest.anUnsampledInfinityIsAnOutlier` is a `@KnownBug`.
