# An old restore job dropped the table in service

**Found by** an independent tester (a model), on real processes. Review found the like in `drop_backup` and `DROP TABLE`.

**How it showed.** Controllers and gateways returned from a copy that was made during a restore, and the tablet servers 150 s later. The job failed and cleaned up. All replicas went, with later writes, and nothing was listed.

**Cause.** The controllers acted on their history before anybody could correct it. An unfinished table needed no fence, so no tablet server was asked.

**Fix.** A server has *confirmed* the history once its heartbeat is accepted after the clock's last break, for which its catalog must have been recalled (`Witnesses`).

- Any table from before a break is fenced before it is erased, and the fence waits until most servers of each tablet have confirmed. No replica is deleted from a server that has not.
- A restore is taken over only once most servers have confirmed. It cleans up only unfinished tables, by id.
- A drop of a backup, or a restore without tables on record, is given up if it loses its gateway across a break. The first could delete a later backup at its location, and the second restore old rows beside a forgotten table.
- A table that was dropped while its restore, rename or alteration was forgotten becomes a forgotten table when a node tells of that. Replicas that are left then stay.

**Rejected.** Keeping every unfinished table from before a break. Each failed restore after a plain restart would need an operator.

**Cost.** After a restart of all controllers, a table with a dead tablet cannot be dropped until that is forced, even if it is unfinished or never started. A job that is given up ends with `40003`, and must be repeated.
A restore, a rename and `ADD COLUMN` wait up to 2 s for the servers to save the catalog.

**A gap in the fix,** found by review. Recovering a table that was dropped while its restore, rename or alteration was forgotten listed no loss, though only old copies of it may be left.
It is now listed as for any table that had ended (`RecoveredTableTest`).

**Test.** `ControllersGoBackTest`, `DisturbedRestoreTest`, and `LongAfterARestoreTest.aTableThatIsDroppedUnderANameThatItHadLostIsKept`.
