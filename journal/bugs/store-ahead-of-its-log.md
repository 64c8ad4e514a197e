# A store that was ahead of its log made replicas diverge for good

**Found by** an independent tester (a model), on real processes.

**How it showed.** One tablet server stopped, eight more rows were written, and the other two stopped cleanly. Their logs then lost their last 4 kB.
The tablet came back `ready`, and its count was 156 under one leader and 148 under another. With all three logs cut, reads and writes hung.

**Cause.** Without a bookmark the lost end passed for a torn write. A replica compared its store's index with its log only if the log showed damage. So it joined, and new entries took indexes that two stores skipped and one applied.

**Fix.** An entry is synced before it is applied, and a snapshot's position before the snapshot. So a store that is ahead of all that its log is known to have held proves a loss.
The replica is stored as damaged, with an unknown end and the store's index as committed. Sound members fill its log. Otherwise the group stops and says so, and a force goes on from the store.
That holds for the controllers, for a mended store, for a log that is older than its store because a running node's folder was copied, and for a log that is gone. No older snapshot replaces such a store.

Replicas were ranked for a force by their logs alone, so `cluster status` then advised a controller with an older state. A store's index now counts too. Only a run on real processes shows that.

**Considered.** Going on from the store without an operator. The store does not know whether acknowledged entries came after it.

**Cost.** A group of one with such a store now waits for a force. Before, it dropped new writes until the log had caught up.

**A second way in.** Another tester (a model) made replicas diverge with two disks at once. One log lost its end, a second server came back with an older folder, and the third had a deposed leader's entries that reached the store's index.
Those passed for the applied ones, so an acknowledged row was there under one leader and missing under the others. The store kept an index but no term.

Now a tablet's progress and the controllers' checkpoint have the term too, and snapshots carry it. Terms never fall along a log, so that one entry tells which others can be in a log with it.
A start drops those that cannot, from the log and from beyond its holes, and neither a fetch nor a snapshot brings them back. Inquiries name that entry as committed, so a store of a lost history gives way though its log is from before the parting.
If the log has committed what the store excludes, the folder is a mix of two histories, and the node refuses to start.

Waiting until another member knows the index to be committed was considered. That would also stop groups with only one bad disk. The term costs 11 bytes in each write of a tablet's progress.

**Left.** A lost end that no store has flushed still passes for a torn write once the bookmark is gone. A store of an earlier build has no term until it applies an entry, which its group's first election brings.

**Test.** `StoreAheadOfLogTest`, and `SeparatedSurvivorsTest` for a tablet's store.
