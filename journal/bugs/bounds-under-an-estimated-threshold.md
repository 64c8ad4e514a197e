# Intervals ignored the error of an estimated threshold

**Found by** an independent tester (a model).

**How it showed.** The 95% interval of `count(*) … WHERE bytes > (SELECT avg(bytes) …)` held for 32 of 100 thresholds.

**Cause.** The rows were bounded as if their filter were exact.

**Fix.** Both sides are NULL if an estimate picks the rows, groups them, or is in the aggregate itself. The total or the rank of a joined top group may still be a group's key.

**Rejected on paper.** Counting at both ends of the threshold's interval. It takes two more reads, and holds only for an aggregate that rises or falls with its rows.

**Cost.** Such queries have no interval, even where the threshold's error is tiny. With the threshold as a constant they have one.

**Test.** Five cases of `DerivedEstimatesTest.anErrorThatNoBoundAllowsForOpensBothSides`, which failed before.
