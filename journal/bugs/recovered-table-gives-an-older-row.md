# A recovered table gave an older row in one simulator run

**Found by** the simulator: seed 31000107, one of 1,500, on a build near commit 1445afe7.

**How it showed.** All nodes were restored after a `TRUNCATE`, with no force. The table's old generation was recovered, a read of it gave an
older row, and no loss was listed. The judge said `key 0 of table 23125392648: no row at the time explains Read[...]`.

**Cause.** Not traced. It is not known whether the answer or the judge is wrong, nor whether 50f0e81a does the same.

**Tried.** The seed was replayed on two builds near that commit. Both passed, but took other steps, with no `TRUNCATE`, so they show nothing
about this fault. The build that failed was not found.

**Left.** All of it. Stage the steps with a `SimulatedCluster`: copy all nodes, write, truncate, restore, recover the old table and read it.

**Test.** None.
