# A tail that other groups had filled hid a group's outliers

**Found by** review.

**How it showed.** In a simulation, up to 37% of a group's high bounds missed, by any factor.

**Cause.** A tail has about 4,000 rows. Outliers that neither it nor the sample had were taken not to exist.

**Fix.** Both draw by a known chance, which limits what can hide from them. Every bound reaches that far (`TableTail.hiddenBeyond`). The worst of 112 simulated cases now misses 8% of the time.

**Cost.** No sample can tell such a group from a calm one. Where thousands of rows are 100,000 times larger than a group's own, its sums and means read the source or are refused.

**Test.** `AmountsTest.highBoundsReachOutliersThatACrowdedTailHides`.
