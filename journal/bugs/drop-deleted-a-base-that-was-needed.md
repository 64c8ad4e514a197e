# `drop_backup` deleted a base that an increment needed

**Found by** an independent tester (a model), on real processes.

**How it showed.** In a chain of three, the last had rewritten all that the middle one added. The middle one was removed by hand, and the last still verified. Then the first could be dropped, and the last failed with `XX001`.
An increment that was renamed, had lost its marker, or lay on a share that was not mounted, lost its base in the same way.

**Cause.** An increment claimed only its nearest base, and a claim that led nowhere was taken for proof that nothing needed the base.

**Fix.** An increment claims every backup whose parts it may use. Where a claim leads nowhere, `Claims` reads the manifests beside the base and beside the missing increment. That also protects the chains of 0.4.
A claim that leads into an empty folder holds, unless a drop or a clean-up has ended it. Letting every such claim hold would have pinned the bases of all increments that 0.4 dropped.

**Cost.** One small file for each earlier base. Dropping a former base lists its parent folder, and reads each manifest there; not measured. One that cannot be read, or is of a later release, refuses the drop.
So does an increment that 0.4 or a person removed from a folder that is now empty, until the file that the hint names is deleted.

**Since then** a claim [holds until it is ended](drop-backup-deleted-the-base-of-an-increment-out-of-sight.md), unless 0.4 may have made it.

**Test.** `ClaimsTest`, and the three tests of `ChainTest` in which a base stays. `BackupUnderLoadTest` drops a chain in S3.
