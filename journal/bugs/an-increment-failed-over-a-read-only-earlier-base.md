# An increment failed if an earlier backup of its chain was read-only

**Found by** an independent tester (a model), on real processes.

**How it showed.** The full backup's share was made read-only, and an increment from its increment gave `58030`. No release had this.

**Cause.** An increment had to write a claim at every backup of its chain.

**Fix.** Only the claim at the nearest base must succeed. A failure at another is logged.

**Cost.** Such a base is held as in 0.4, by the claim of the next in the chain, and by its neighbours' manifests.

**Test.** `ClaimsTest.onlyTheNearestBaseHasToTakeAClaim`.
