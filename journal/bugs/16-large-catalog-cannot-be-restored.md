# A backup of a large catalog could not be restored

**Found by** an independent tester (a model), on real processes.

**How it showed.** A backup of 38 tables of 1,600 columns succeeded. Its restore loaded every row, and failed at the last step with `54000`.

**Cause.** That step counted each definition against the catalog's 8 MiB beside the staged table that it replaces.

**Fix.** It counts each once. Older log entries lack the flag that asks for this, so one that was refused is refused on replay.

**Cost.** None.

**Test.** `RestoreRoomTest`.
