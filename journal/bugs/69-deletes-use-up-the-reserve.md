# Deletes on full disks use up the reserve

**Open.** Found by an independent tester (a model), on real processes.

**How it shows.** After 53100, deletes of sampled rows took every server down to 256 MB free. Then deletes, exact reads and `DROP TABLE` hung, and a restart did not always end it.

**Cause.** Each such delete writes the old row to the change log, and deletes are admitted however little room is left. Under 256 MB no entry is applied, so neither are seals, pins or cuts of the change log.

**What a fix needs.** The change log must give way before the reserve is spent, and what frees space must still be applied. No fix has been tried.

**Test.** `FullDisksTest.aTableCanBeDroppedAfterDeletesOnFullDisks`, expected to fail.
