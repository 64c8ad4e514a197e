# A chain that 0.4 made could not be dropped newest first

**Found by** an independent tester (a model), on real processes.

**How it showed.** Dropping the increment left its folder empty, and dropping the base then gave `2BP01`. No release had this.

**Cause.** A drop ended only the claims in the file `claimed`, which 0.4 never wrote.

**Fix.** It also ends those at the bases that its manifest names.

**Cost.** One more read of the manifest. If the server dies just after deleting such a manifest, the claim stays open, and the hint says which file to delete.

**Test.** `ClaimsTest.aDropEndsTheClaimsOfAnIncrementThatDidNotNoteThem`.
