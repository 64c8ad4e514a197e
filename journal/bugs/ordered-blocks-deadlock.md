# Blocks that lock in key order can still deadlock

**Open.** `LockWaitsTest.blocksThatLockInKeyOrderDoNotDeadlock` shows it.

**Found by** an independent tester (a model), on real processes. It came with [the mend of large waiters](lockless-writes-wait-for-blocks.md).

**How it shows.** One block holds row 50, and an `UPDATE` of rows 1 to 100 waits for it. A third block updates row 10 and then row 50. When the first commits, the third gets `40P01`, in 12 rounds of 12.
PostgreSQL gives none. With 60 keys it happened once in 18. Nothing is lost.

**Cause,** by reading. A request for over 64 keys waits with the contested key alone, and so takes it before the lower ones. A smaller one claims its keys, but not between two tries.

**To try.** Lock the keys below the contested one first, and then wait with that one.
