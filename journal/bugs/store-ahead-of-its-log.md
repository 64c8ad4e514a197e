# A store that was ahead of its log made replicas diverge for good

**Found by** an independent tester (a model), on real processes.

**How it showed.** One tablet server stopped, eight more rows were written, and the other two stopped cleanly. Their logs then lost their last 4 kB.
The tablet came back `ready`, and its count was 156 under one leader and 148 under another. With all three logs cut, reads and writes hung.

**Cause.** Without a bookmark the lost end passed for a torn write. A replica compared its store's index with its log only if the log showed damage. So it joined, and new entries took indexes that two stores skipped and one applied.

**Fix.** An entry is synced before it is applied, and a snapshot's position before the snapshot. So a store that is ahead of all that its log is known to have held proves a loss.
The replica is stored as damaged, with an unknown end and the store's index as committed. Sound members fill its log. Otherwise the group stops and says so, and a force goes on from the store.
That holds for the controllers, for a mended store, for a log that is older than its store because a running node's folder was copied, and for a log that is gone. No older snapshot replaces such a store.

Replicas were ranked for a force by their logs alone, so `cluster status` then advised a controller with an older state. A store's index now counts too. Only a run on real processes shows that.

**Considered.** Going on from the store without an operator. The store does not know its last entry's term, nor whether acknowledged entries came after it.

**Cost.** A group of one with such a store now waits for a force. Before, it dropped new writes until the log had caught up.

**Left.** The ranking still puts the log's last term first, which can mislead while the survivors cannot reach each other to even out their logs.
A lost end that no store has flushed still passes for a torn write once the bookmark is gone. So does one whose entries had replaced as many uncommitted ones, since a store keeps an index but no term.

Another tester (a model) made replicas diverge with two disks at once. One log lost its end, a second server came back with an older folder, and the third had a deposed leader's entries that reached the store's index.
Those passed for the applied ones, so an acknowledged row was there under one leader and missing under the others. This is open, with a `@KnownBug` test, and no fix was tried.
Waiting until another member knows that index to be committed would also stop groups with only one bad disk, whose sound members had not stored that yet. The fix is for each store to keep its last entry's term.

**Test.** `StoreAheadOfLogTest`.
