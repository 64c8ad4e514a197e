# A loader's checkpoint was written before the rest of its block

**Found by** review, and by independent testers (models) in each version of the fix.

**How it showed.** A buffered block deleted rows, or truncated or dropped a table, and then wrote a checkpoint to another. After `40003` the checkpoint was there, and so were the old rows. 0.4.0 did not do that.
The other way round, two workers that ran `DELETE … RETURNING n` and then added `n` to a total lost 164 of 600 rows, with no fault.

**Cause.** [An earlier fix](commit-erased-before-it-checked.md) erased last of all, but let a closing `UPDATE` follow, even one that a rival could make miss. It also sent a row that was inserted and later updated
at the insert's turn, with the update's values.

**What failed.** Three versions sent all of a table's deletes together, and guessed from the kind of each write whether it was a copy or a checkpoint. Each guess had a counterexample.

- An archive that had the block's last statement passed for a checkpoint, and was sent after the deletes. So did copies that were made by `UPDATE`: 2,998 of 2,999 rows were lost when the gateway died.
- Offsets that were upserted after each message passed for copies if one message was a `DELETE`, and went ahead of some 3,000 rows.
- `n = n + 1` and a compare-and-set passed for totals, and went ahead of the deletes.
- The last statement was computed anew after a rival, in place of all the block's writes to its row. 303 confirmed commits left a counter at 166.
- A total after `DELETE … RETURNING` was sent after the deletes, since its recipe kept it from missing. But a rival made the deletes miss in part, and two workers lost up to 93 of 1,500 rows.
  Counting copies failed too, after a log line or a `ROLLBACK TO`.
- Reloads, and writes that replace returned rows, were put off, but other replacements were not. So a copy in such a table followed the replacement of its source, and up to 2,484 of 3,000 rows were lost. Then an `UPDATE` of the source overtook it, and a rival's write cost 19,964 of 20,000 old versions.

**Fix.** Deletes keep their place in the block. A write that follows a delete starts a round, unless its table is alone in it, and each round's deletes go last in it. So it no longer matters which writes are copies.
A row that two rounds write is sent in both. A commit that erases takes no cancel after its checks.

A write that is computed from its row keeps a recipe, by which the commit computes it anew if a rival comes after the checks. Only a row's sole write has one.
Once the client has seen rows, the block keeps 8 MB of them, and before that only its last batch's.

`DELETE … RETURNING` is the exception, since its rows can be copied only afterwards. From there on all erasures wait for all writes, and so do reloads, writes that replace deleted rows, and writes to a table that one of those has read. None of those overtakes another, unless it comes before the first that replaces returned rows.
The last statement alone still follows, if its table is too small for their copy and other tables get enough new rows.

**What lost.** The block's order without that exception loses the rows of `DELETE … RETURNING; INSERT` when the gateway dies between them. Refusing that block would stop the commonest way to move a row, which 0.4.0 ran.
Putting deleted rows back needs a live gateway, and cannot undo a delete that is in doubt. A round for each statement would part a key's delete from its insert, and has no bound on its spools.

**What is left.**

- `DELETE … RETURNING` and one write are the same bytes for a move or a total, which must go first, and for a checkpoint, which must go last. It goes first, since an early checkpoint leaves every row in place.
  Two workers that claim the same rows may then both add them to a total, and one gets `40003`.
- A new or truncated table gets all its rows at once. The first may be copies, so the last go ahead of the erasures in between, though they may be a checkpoint.
- After 2,000 steps, each of which is one table's writes in one round, a delete no longer ends its round. Copies still go first and the last statement last, but an earlier checkpoint can pass deletes, and a row that is deleted and inserted again can pass its copy if that is in the last statement's table.
- A total of rows that were read by `SELECT`, and that is written after their deletes, is lost if the commit stops between them, as in 0.4.0. A rival can cause that, by deleting some of the rows, or by changing what the update's condition tests.
- Returned rows that are replaced are lost at a stop if their copy is in the same table, or comes later and is in a table that is reloaded or has replaced rows too. The latter's statements may equally be the copy of the other.
- By reading, an `UPDATE` still overtakes such a copy if the client made that from rows that it had read, since it then looks like a total of the returned rows.
- Beyond 8 MB of keys that one table has written in two rounds, about 80,000, the two writes are folded. A tester lost 41,000 of 120,000 rows by killing the gateway. No fix was tried.
- A checkpoint in its rows' own table is sent with them. The manual now asks for a table of its own, though no fix was shown to be impossible.

**Cost.** A round trip for each step, where there was one for each table. A block that repeats a key in several rounds folds its rows twice, and others can see the earlier value. A block that moves rows one by one takes [2.5 times as long](../cost-of-the-fixes.md#after-the-fourth-release).

**Tests.** `HalfwayCommitsTest` stops each commit at a tablet without a majority, and holds it there for a rival or a cancel. `FailedCommitsTest` has the last statements after `RETURNING`, and the block of over 2,000 steps.
Those two and `CommitOrderTest` each have a `@KnownBug`, for the first three cases that are left.
