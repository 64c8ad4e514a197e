# An UPDATE beside an unrelated block stopped its table's writers

**Found by** an independent tester (a model), on real processes, in the first version of [the locks](../transaction-locks.md). No release had it.

**How it showed.** One block idled with one row locked. An `UPDATE` of other rows, beside a stream of inserts, hung for 20 s and failed, and so did the inserts.

**Cause.** After new rows had overtaken four runs, it took the table's lock, and so waited for every open transaction.

**Fix.** It only bars new writers, and waits for nobody whose rows it does not want. It lifts the bar if it has waited 200 ms for one whose rows it does.

**Test.** `LockWaitsTest.anUpdateThatNewRowsOvertakeDoesNotWaitForAnUnrelatedBlock`.
