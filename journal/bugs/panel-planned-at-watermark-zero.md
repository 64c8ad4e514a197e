# A repeated panel was planned as if its watermark were 0

**Found by** an independent tester (a model), on real processes.

**How it showed.** `WHERE at_us BETWEEN … AND minitable_watermark()`, on a key, counted 1,000 rows once and then none.

**Cause.** A plan was kept if it came out the same at the watermarks 0 and 1. A range of keys that is empty at both left no trace of the function.

**Fix.** No plan is kept of a tree that calls the function. Its estimates still are. The plans that are only looked at, for `EXPLAIN` and to guess
whether a query is narrow, are made at the present time and not at 0.

**Cost.** None: such plans were meant to be made anew, and nearly all were.

**Test.** `PreparerTest.aRepeatedPanelReadsTheKeysThatItsOwnWatermarkPicks`.
