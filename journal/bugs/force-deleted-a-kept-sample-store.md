# A force deleted a listed sample store that was the last copy

**Found by** an independent tester (a model), on real processes.

**How it showed.** A table of two tablets had been forced once. Later all its replicas were lost, and both tablets were forced empty. The 100% sample's store, with all 1,000 rows, was listed after the first of those forces and gone after the second.

**Cause.** A sample server kept only a shard's first two `lost` stores and its latest, and each forced tablet sets one aside. Stores that were too far behind to be checked shared a bound of two with damaged ones, though they may hold lost writes too.

**Fix.** Only an operator deletes either kind. Damaged stores, whose rows the source has, are still bounded.

**Cost.** Kept stores can fill a sample server's disk if the alert about them is ignored.

**Test.** `ShardFoldersTest.onlyDamagedCopiesAreBoundedSinceAnyOtherMayBeTheLast`. It replaces a test that asserted the old bound.
