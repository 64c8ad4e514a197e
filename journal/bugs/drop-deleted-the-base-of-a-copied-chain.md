# `drop_backup` deleted the base of a copied chain

**Found by** an independent tester (a model), on real processes.

**How it showed.** A base was copied before its increment was taken, and the increment was copied beside it later. The base's copy could be dropped.

**Cause.** It had no claim, and the manifests beside a backup were read only if it had one.

**Fix and cost.** They are read for every drop; not timed.

**What is left.** Such a copy knows nothing of an increment's copy in another folder.

**Test.** `ClaimsTest.aBaseThatWasCopiedBeforeItsClaimStaysForTheIncrementBesideIt`.
