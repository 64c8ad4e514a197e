# Planning went on without an end, past a timeout and a cancel

**Found by** an independent tester (a model), on real processes.

**How it showed.** `sum(DISTINCT x)` over 540,000 values kept a gateway's thread busy until the gateway was killed.

**Cause.** `SplitAtPartitions` applied `CountValues` to its own result, which has the same aggregate on top. And no step of planning looked for a cancel.

**Fix.** `CountValues` is applied once. The binder, and the walks of trees, which every rewrite uses, check for a cancel every 4,096 steps (`Interrupts`). That is
on only while a statement is bound or a query runs, so it cannot interrupt what follows a commit. Parsing is not interrupted.

**Cost.** A counter in each step of a walk, not measured.

**Test.** `ExchangeTest.anAggregateOfValuesThatIsLeftOnTopOfTheirCountsIsPlannedOnce`, `PreparerTest.planningStopsWhenItsStatementIsCancelled`, `BinderTest.bindingStopsWhenItsStatementIsCancelled`.
