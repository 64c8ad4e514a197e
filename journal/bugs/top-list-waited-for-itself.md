# A top list on many shards waited for its own memory

**Found by** an independent tester (a model).

**How it showed.** A top 100 by distinct counts, on 48 shards with long keys and heaps of 512 MB, failed after 62 s, past its `statement_timeout`. 0.4.0 answered in 7 s.

**Cause.** Three faults. The fix for heaps that ran out capped the shards' candidates at a 32nd of the heap, though only the chosen few are copied, so the query fetched all groups. `Replies` then held the first chunk of each shard's answer while it waited for room for the next. And that wait listened to a cancellation that was no longer tied to the statement.

**Fix.** The cap is on what is named or chosen, and the heap's own room bounds the candidates. A chunk that was only looked at goes back to its spool. The parts of a fetch are cancelled with their statement.

**Cost.** A first chunk on disk is read twice.

**Test.** `SmallHeapTest.aTopListOfLongKeysOnManyShardsIsAnswered`, which failed with `53000` after a minute, and `SpoolsTest.aChunkThatIsGivenBackIsNotCountedAndComesAgain`. The cancellation has no test of its own.
