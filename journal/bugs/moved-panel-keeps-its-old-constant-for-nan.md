# A panel whose constant had moved kept the old one for NaN rows

**Found by** an independent tester (a model), on real processes.

**How it showed.** After `sum(least(100 - score, 95.1))`, the same sum with 98.1 was 3 too low for each NaN.

**Cause.** A shard recomputes only the rows that cross a boundary, and found them by reasoning about real numbers. A falling expression mirrors the span of such rows, but NaN is the greatest value on both sides of the mirror.

**Fix.** Wherever a moving constant is compared with a float, the rows in which that is not finite count as crossing.

**Cost.** A refresh reads those rows again.

**Test.** `SameAsSourceTest.aConstantThatMovesReachesTheRowsWithNaN`, and its panels of `CLAMPS`.
