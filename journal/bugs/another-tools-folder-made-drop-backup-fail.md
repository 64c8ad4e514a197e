# Another tool's folder made `drop_backup` fail

**Found by** an independent tester (a model), on real processes.

**How it showed.** A folder beside a former base had a sub-folder named `manifest`, and the drop gave `58030`. No release had this.

**Cause.** Any neighbour's manifest that could not be read ended the drop.

**Fix.** It does so only if the neighbour may be an increment: it has a claimant's parts, or any backup's while a claim is open.

**Cost.** One listing of each such neighbour. A copy of a dropped increment that can be neither read nor listed does not hold its base.

**Test.** `ClaimsTest.anotherToolsFolderHoldsNothing`, and the two tests of unreadable neighbours.
