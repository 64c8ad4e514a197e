# A block stopped seeing its own writes

**Found by** an independent tester (a model), on real processes.

**How it showed.** After another session's `TRUNCATE`, its next query silently lacked the row that it had inserted. And a held `TRUNCATE` kept nobody out.

**Cause.** Its rows were found by the table's id, and the query was bound to the new table.

**Fix.** [Transactions take locks](../transaction-locks.md), so the `TRUNCATE` waits. If that goes ahead all the same, the block's next statement gives `40001`.

**Test.** `BlocksTest.aBlockWhoseTableIsEmptiedAfterAllIsToldAtItsNextStatement` and `anErrorOrALostConnectionEndsTheLocksAndReadersNeverWait`.
