# Writes without locks waited for an open block in the wrong place

**Found by** an independent tester (a model), on real processes, in the first version of [the locks](../transaction-locks.md). No release had it.

**How it showed.** A cancelled one-row `UPDATE` gave `40003`, held up its connection's reads, and took effect later. With 40 large upserts waiting for its rows, a block's `COMMIT` took 17 s, against 0.2 s.

**Cause.** Both waited as they had when a lock lasted milliseconds. The single write stayed with the client, which cannot withdraw it. The commit kept its place in the table's window for sending, which the holder needed.

**Fix.** One rule: whatever has no locks gives up after 100 ms, and asks for them. That wait can be cancelled, holds no room, and takes part in the search for deadlocks. Sessions without atomic commits still wait in the old way.

The next tester found three more things that a waiter kept. It sent all its keys again every 20 ms, so 40 waiters took a whole core of the tablet server, and the `COMMIT` still took 12 s. It now waits with one contested key, which takes 0.13 cores and 0.2 s. It kept its statement's memory, which the holder's next statement needed, and now parks that after 200 ms. And it kept its turn on the key, behind which `lock_timeout` did not count.

**Test.** `LockWaitsTest.aWaiterThatGivesUpHasWrittenNothingAndCanReadOn`, `aWaiterKeepsNoTurnOnItsKey` and `aCommitDoesNotQueueBehindThoseThatWaitForIt`. `waitersLeaveTheHolderMemoryForItsNextStatement` has the memory. The core was checked only with the tester's script.

**Still open.** A waiter parks its memory only while a quarter of the heap has room. With 140 waiting statements of 200 kB on a gateway of 1 GB, the holder again hung for 26 s. One that cannot park could be refused at once. A session with `batch_order = 'by_key'` waits in the old way too.
