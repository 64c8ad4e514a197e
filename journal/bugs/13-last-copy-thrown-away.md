# The last copy of lost rows was thrown away while the controllers were down

**Found by** review, and shown on real processes by an independent tester (a model).

**How it showed.** A server with the only copy of 500 rows returned to a tablet that had gone back in time and replaced it. The controllers were down for 45 s. The loss was listed, and no file had the rows.

**Cause.** The rows of a destroyed replica waited for the controllers' verdict in a snapshot of the store, for 30 s and not across a restart. A file that could not be written was not tried again.

**Fix.** Without a verdict the rows go to a file after 3 s, or when the server stops. The file is deleted once the controllers have found nothing lost ten times, a second apart. A failed write is repeated.

A server that has not heard the controllers since it started has no catalog, so `salvage` then takes the columns from the one in its folder. A replica that its group has removed stays in the store until then, so a crash only brings it back.

A replica that was replaced by a snapshot or absorbed still did not wait, so a crash in those 3 s lost its rows. It now compares its lineage with its replacement's, which needs no controllers. If it has writes after a fork, the snapshot or the merge waits until they are in a file.

**Cost.** A removal waits for one call to the controllers, or for 3 s and the file. While they are away, each replica that leaves a server or is replaced by a snapshot is written out once, compressed.

After a crash a replica was judged by what it had applied so far, while the rest was still in its log. Now no snapshot, merge or removal ends a replica that is applying committed entries.
One that [most voters contradict](two-histories-share-a-term.md) applies the uncommitted ones too.

**Left.** A crash can take the news that the last entries were committed, which is stored with the next entry or within about a second. If the replica has no earlier write of the lost history, nothing tells those from a deposed leader's leftovers:
its disk is the same as if no other had received them, and the restored disks are the same as if they never had. Keeping every overwritten entry would list kept data after each crash of a leader. `ReplacedLastCopyTest` has this as an expected failure.
A replica whose store takes no writes does not wait, or a full disk could never be relieved, and such a disk has no room for a copy of its log. That half was not staged. Neither applies to a force, whose old replicas apply their whole log and wait for their store.
One that is over 64 branches behind cannot be compared, and waits in memory for the controllers' verdict.

**Test.** `ForceLossesTest`, `ReplacedLastCopyTest` for a snapshot, and `UnappliedEntriesTest`. The merge has no test: in every staging the server's replica of the left tablet had parted too, and never reached the merge.
