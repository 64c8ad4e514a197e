# Bounds of products and of filled gaps collapsed

**Found by** an independent tester (a model).

**How it showed.** The intervals of `d * d` missed 98% of the time, those of `p * (1 - p)` 84%, and those of a `CASE` that fills an outer join's gaps 87%. Many were [0, 0].

**Cause.** A bound followed the slope at the estimate, which says nothing near a turning point. And a test of a joined group's key counted as exact, though the source may have the group that the sample lacks.

**Fix.** Where an expression turns within its terms' intervals, it is bounded over its operands' whole intervals. A constant that stands in for a missing group has no bounds.

**Cost.** Such intervals are wider than they need be, since the operands are taken to err apart.

**Test.** `ExpressionBoundsTest.boundsHoldOrAreOpenAtATurningPointOrAFiller`.
