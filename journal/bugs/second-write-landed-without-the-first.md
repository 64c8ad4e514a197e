# A block's second write to a key landed though its first had missed

**Found by** two independent testers (models).

**How it showed.** A buffered block inserted a row and updated it. Another session took the key first, and the block's update overwrote that row. A reload by `DELETE` and
`INSERT` lost 12,287 of 30,000 keys beside one update.

**Cause.** The commit sent every held write by itself, several batches at a time, and stopped at the first miss.

**Fix.** `NetChanges` folds each key's writes into one, with the condition of the first and the effect of the last. A row goes from its old state to its new one, or stays.
Keys that do not fit into 4 MB are divided among spools by their hashes.

**What lost.** Waiting for a key's first write before sending its second needs no folding. But a failure between a delete and its insert would still lose the row.

**Cost.** A block that deletes, or repeats a key, copies its rows at the commit, and can take twice their room in the spool meanwhile. Speed was not measured.

**Tests.** `FailedCommitsTest.aBlockThatHasLostARaceWritesNothing`. Seed 2027 of `OverlappingSessionsTest` found a fault in the first fix: a key that a reload upserted and then deleted
was sent for removal under the block's own id for the table, which gave a needless `40003`. `aReloadMayTakeBackOneOfItsRows` covers that.
