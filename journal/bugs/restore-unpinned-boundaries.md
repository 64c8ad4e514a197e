# A restore unpinned the boundaries that were chosen

**Found by** review.

**How it showed.** The small tablets and shards of a restored table were merged, though the manual says that `tablet_splits` and `shard_splits` never merge away.

**Cause.** A backup did not say which boundaries were pinned, and pinning all would have frozen those that came from growth.

**Fix.** The manifest lists them, from cluster version 5.

**Cost.** A backup lists the tablets once. An older backup still restores without pins.

**Test.** `RestoreTest.chosenBoundariesStayPinnedAndNoOthersAre`.
