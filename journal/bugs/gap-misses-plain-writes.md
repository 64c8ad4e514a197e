# After a gap in its locks, a block overlooked single writes

**Found by** an independent tester (a model), on real processes, in the first version of [the locks](../transaction-locks.md). No release had it.

**How it showed.** A block took a mutex by inserting a row, and its gateway stood still. A rival inserted and deleted that row in autocommit, and raised a counter. Both committed, and one increment was lost.

**Cause.** An absent key has the same version before and after. The second test was one time for each tablet, which only commits of several rows raised.

**Fix.** A tablet remembers the keys that were deleted or locked, whoever wrote them (`TracelessWrites`). One time for the whole tablet would have been right too, but any delete there would then have failed the block. A `ROLLBACK TO` now counts as a read of the rows that it forgets.

**Test.** `LostLocksTest`, with rivals in autocommit.
