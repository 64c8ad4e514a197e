# A buffered COMMIT erased first, and then met an obstacle

**Found by** two independent testers (models).

**How it showed.** A block archived a table's rows and truncated it. After a duplicate key or a cancel, they were in neither table. A reload left its table empty beside a
finished `ALTER`, a new view, a 33rd temporary table or too many splits. Outside a block, `DROP TABLE IF EXISTS a, some_view` dropped `a` and then failed.

**Cause.** The commit ran all definitions first, and then wrote the tables in the order of their last statements. It checked only ids beforehand, and compared a truncated table
with the block's own copy of it.

**Fix.** `BlockCommit` checks before it changes anything.

- It checks names, columns, views, rights, the session's limits, and every write's condition and size. The controllers check servers and room for the new tables.
- Rows go in rounds, so that a copy is stored before its original is overwritten.
- A table's deletes, drop or truncation [follow the writes that came before them](checkpoint-overtook-its-block.md). A table that gets new rows is [swapped](reload-stops-halfway.md).

**Cost.** The commit reads each key that has a condition once more, and asks the controllers once more if it makes a table. Two blocks that claim a row by `DELETE` and commit in the
same moment may both write their other rows, and the loser then gets `40003`. A drop makes no room for a table of another name in the same block.
Speed was not measured.

**Tests.** `FailedCommitsTest`. `BufferedBlocksTest.aCommitThatWasOvertakenSaysWhetherAnythingIsWritten` expected `40003` and half a block for a key that was taken before the commit, and
now demands `23505` and no row.
