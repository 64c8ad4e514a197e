# A write that changed nothing was listed as lost

**Found by** the simulator. It may be the false loss of seed 37153 in [the campaigns](../disaster-campaigns.md), which was not traced.

**How it showed.** A client with an old route sent a write to a split's parent, which passed over it. The parent was then forced from a replica that lacked that entry,
and `minitable.lost_writes` listed its keys, though every row was there.

**Cause.** A tablet told the controllers of its last entry that had a request, whether or not that had changed a row. A condition that did not hold counted too.

**Fix.** Only an entry that changes a row counts.

**Cost.** None.

**Test.** `ForcedSplitsTest.aSurvivorFromBeforeItsSplitsBringsBackAllButTheKeysOfAChildThatHasAReplica`, in whose run the write is misrouted. It failed before.
