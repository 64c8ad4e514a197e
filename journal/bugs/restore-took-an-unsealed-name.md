# A restore took the name of a table that was still being dropped

**Found by** an independent tester (a model), on real processes. No loss was shown.

**How it showed.** With two of a tablet's servers dead, `DROP TABLE` gave `40003` and `CREATE TABLE` gave `55000`, but `restore` took the name. A further drop then succeeded while the first tablet was unsealed.

**Cause.** The check of names did not know the last step of a restore.

**Fix and cost.** It checks that step's tables and views too. The refusal comes after the rows are loaded. A table that has lost its replicas is now forced with `accept_empty`, dropped and then restored.
Review found the same gap in `recover_table`, which now refuses such a name too. It takes any other.

**Test.** `SealingTest.soDoesARestore`, and `LongAfterARestoreTest.itDoesNotTakeTheNameOfATableThatIsStillBeingDropped`.
