# `drop_backup` deleted a base that an increment needed

**Found by** an independent tester (a model), on real processes.

**How it showed.** In a chain of three, the last had rewritten all that the middle one added. The middle one was removed by hand, and the last still verified. Then the first could be dropped, and the last failed with `XX001`.
An increment that was renamed, or had lost its marker, lost its base in the same way.

**Cause.** An increment claimed only its nearest base, and a claim that led nowhere was taken for proof that nothing needed the base.

**Fix.** An increment claims every backup whose parts it may use. Where a claim leads nowhere, `Claims` reads the manifests beside the base and beside the missing increment. That also protects the chains of 0.4.

**Cost.** One small file for each earlier base. Dropping a former base lists its parent folder, and reads each manifest there; not measured. One that cannot be read, or is of a later release, refuses the drop.

**What is left.** Nothing leads to an increment that was moved without its base to a third folder, or to one of 0.4 that lies in a third folder and has lost its nearest base.

**Test.** The last three tests of `ChainTest`. `BackupUnderLoadTest` drops a chain in S3.
