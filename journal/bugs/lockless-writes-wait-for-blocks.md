# Writes without locks waited for an open block in the wrong place

**Found by** an independent tester (a model), on real processes, in the first version of [the locks](../transaction-locks.md). No release had it.

**How it showed.** A cancelled one-row `UPDATE` gave `40003`, held up its connection's reads, and took effect later. With 40 large upserts waiting for its rows, a block's `COMMIT` took 17 s, against 0.2 s.

**Cause.** Both waited as they had when a lock lasted milliseconds. The single write stayed with the client, which cannot withdraw it. The commit kept its place in the table's window for sending, which the holder needed.

**Fix.** One rule: whatever has no locks gives up after 100 ms, and asks for them. That wait can be cancelled, holds no room, and takes part in the search for deadlocks. Sessions without atomic commits still wait in the old way.

**Test.** `LockWaitsTest.aWaiterThatGivesUpHasWrittenNothingAndCanReadOn` and `aCommitDoesNotQueueBehindThoseThatWaitForIt`.
