# A merged tablet's log was listed as dropped writes

**Found by** an independent tester (a model), in one run of three of the operator's routines.

**How it showed.** After rolling restarts beside splits and merges, `minitable.kept_data` listed 448 writes that "may have been acknowledged". There had been no force, and no row was missing.
That run's logs were not kept. Stopping a server as it logs the removal of a merged tablet's replica gave the same listing at the first try, and 400 s of restarts at random did not.

**Cause.** A removal destroys the rows first and the log last. After a stop between the two, the log is back with no machine, so all its entries count as unapplied. The controllers end such a replica by the order that a force uses, which marked its entries as suspect.

**Fix.** Unless a force has given up its own tablet, that replica leaves as any other does. Its entries still go to a file, which stays unlisted for seven days, and is listed if a loss or a force comes to concern it.

**Cost.** None in speed or format.

**A first fix** listed such a log after a force of any tablet, for fear of a forced tablet's child which nobody had reported. But a force gives up every planned child by its id.

**Test.** `NeedlessFilesTest.theLogOfAMergedTabletIsNotListedAfterAStopAmidItsRemoval` and `norIsItAfterAForceOfAnotherTablet`.
