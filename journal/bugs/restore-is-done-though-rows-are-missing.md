# A restore was done though rows were missing

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a force during a restore, the job reported 600,000 rows, and the table had about 350,000.

**Cause.** A part counted as loaded once its writes were acknowledged, and nothing looked again.

**Fix.** The job counts each table's rows before its last step, which is refused if a tablet was forced since the count. Either way it loads all rows again, up to four times.
Watching for forces alone would miss servers that went back in time.

**Cost.** One `count(*)` of each table; not timed. At first a restore failed if that query did, as without a worker. It now counts by plain scans then, which fetch every row (`RowCounterTest`). Until an upgrade from 0.4 is finished, a force between the count and the last step goes unnoticed.

**Test.** `DisturbedRestoreTest.rowsThatAForceHasLostAreLoadedAgain`.
