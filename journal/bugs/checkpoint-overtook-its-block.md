# A loader's checkpoint was written before the rest of its block

**Found by** review. An independent tester (a model) found the race.

**How it showed.** A buffered block deleted rows, or truncated or dropped a table, and then wrote a checkpoint to another. After `40003` the checkpoint was there, and so were the old rows. 0.4.0 did not do that.
The other way round, two workers that ran `DELETE … RETURNING n` and then added `n` to a total lost 164 of 600 rows, with no fault.

**Cause.** [An earlier fix](commit-erased-before-it-checked.md) erased last of all, but let a closing `UPDATE` follow, even one that a rival could make miss. It also sent a row that was inserted and later updated
at the insert's turn, with the update's values.

**Fix.** `CommitOrder` follows the block's own order. A table is erased after its own writes and those that came before its last statement. The table of the last statement waits for all the others.
A row that two rounds write is sent in both. Once rows are erased, no cancel stops the writes that are left.

Where the client has seen a table's rows, its deletes wait for later writes that may hold them: updates that are computed from a row, and after `RETURNING` new rows too.

A second tester lost rows in the first version. An archive that had the block's last statement passed for a checkpoint, and was sent after the deletes. Its new rows now keep their place, and only the last statements wait.
A reload did not wait for a total, and now counts as an erasure.

That let `n = n + 1` overtake the deletes of any table that the block had read. The last statement now keeps a recipe, by which the commit computes its rows anew if a rival comes after the checks.
So it cannot miss, and stays last. After `DELETE … RETURNING` it stays last if another table gets as many rows as were returned. A commit that erases takes no cancel after its checks, which used to part the deletes from a write that had gone ahead.

**What lost.** The block's own order without any exception loses the rows of `DELETE … RETURNING; INSERT` when the gateway dies between them. Putting deleted rows back needs a live gateway, and cannot
undo a delete that is in doubt. Sending each statement in turn takes a round trip for each, and would part a key's delete from its insert again.

**What is left.** The gateway cannot tell a copy that the client made from a checkpoint, so no order is right for every block. `DELETE … RETURNING` and one `INSERT` are the same bytes for a summary, which must go first, and for a checkpoint, which must go last.
A compare-and-set cannot be computed anew. Both go first, since an early checkpoint leaves every row in place.

**Cost.** A block that repeats a key in several rounds folds its rows twice, and others can see the earlier value. Speed was not measured.

**Tests.** `HalfwayCommitsTest` stops each commit at a tablet without a majority. It replaces a test in `FailedCommitsTest` that compared timestamps, which a row that is written twice no longer passes.
`FailedCommitsTest` has the rival and the cancel.
