# `drop_backup` deleted the base of an increment that was out of sight

**Found by** an independent tester (a model), on real processes.

**How it showed.** The increments' folder was renamed, or their share was not mounted and a failed backup had left an empty folder in the mount point. The base could be dropped, and the increment's restore gave `XX001`.

**Cause.** A claim that led nowhere held only if the nearest existing folder had no entry at all.

**Fix.** A claim that was never ended also holds if the increment's parent folder is gone, or if only empty folders are there. Letting every such claim hold would pin the base of each increment that 0.4 or a person removed.

**Cost.** After a whole folder or S3 prefix of increments is removed by hand or emptied by 0.4, dropping the base gives `2BP01` until the file that the hint names is deleted.

**Test.** `ClaimsTest.theBaseStaysThoughAFailedIncrementLeftItsFolderInTheMountPoint` and `theBaseStaysWhenTheFolderOfIncrementsIsRenamed`.

**What is left.** An increment that is missing from among other files counts as deleted, even if those were written into the bare mount point. `theBaseStaysThoughAFullBackupWasWrittenIntoTheMountPoint` is a `@KnownBug`.
