# A merged tablet's log was listed as dropped writes

**Found by** an independent tester (a model), in one run of three of the operator's routines.

**How it showed.** After rolling restarts beside splits and merges, `minitable.kept_data` listed 448 writes that "may have been acknowledged". There had been no force, and no row was missing.
That run's logs were not kept. Stopping a server as it logs the removal of a merged tablet's replica gave the same listing at the first try, and 400 s of restarts at random did not.

**Cause.** A removal destroys the rows first and the log last. After a stop between the two, the log is back with no machine, so all its entries count as unapplied. The controllers end such a replica by the order that a force uses, which marked its entries as suspect.

**Fix.** Without a force, that replica leaves as any other does. Its entries still go to a file, which stays unlisted for seven days, and is listed if a loss or a force comes to concern it.

**Cost.** None in speed or format.

**What is left.** While any table has had a force, such a log is still listed. It might be that of a forced tablet's child which nobody reported, and a needless file is better than a hidden one.

**Test.** `NeedlessFilesTest.theLogOfAMergedTabletIsNotListedAfterAStopAmidItsRemoval`.
`NeedlessFilesTest.norIsItAfterAForceOfAnotherTablet` is the `@KnownBug` test of what is left.
