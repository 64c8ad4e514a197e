# A block that rebuilt a table erased others' writes

**Found by** an independent tester (a model), on real processes.

**How it showed.** A block renamed a table, made a new one and copied the rows. Writes that were acknowledged after the copy were dropped with the old table, or stranded in it.

**Cause.** The commit checked only the tables' identities and columns.

**Fix.** [Transactions take locks](../transaction-locks.md), on tables too, so the writers wait and then find the new table. If the lock has lapsed, the commit's fence finds the changed rows, and the block gives `40001`.

**Test.** `BlocksTest.aBlockThatRebuildsATableKeepsWhatOthersWrite`, and the last case of `LostLocksTest`.
