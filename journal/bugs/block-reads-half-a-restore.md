# A REPEATABLE READ block read a restored table half loaded

**Found by** an independent tester (a model).

**How it showed.** Blocks that began during a restore, and read its table afterwards, counted 12,000 to 398,593 of its 400,000 rows.

**Cause.** A block's first read pins every modest table, and so pinned the unfinished one. The restore then gave that id its real name.

**Fix.** Unfinished tables are left out of those pins. A later read then gets `40001` if any row has been loaded since the block's timestamp.

**Cost.** None.

**Test.** `RestoreTest.aBlockThatBeganDuringARestoreNeverReadsHalfItsTable`.
