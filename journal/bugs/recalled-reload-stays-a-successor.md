# A reloaded table stayed a successor after the controllers went back

**Found by** an independent tester (a model), on real processes.

**How it showed.** The controllers were restored from a copy that was made during a reload. From then on a `REPEATABLE READ` block got `40001` for that table whenever it had been written since the block's first query, also after a `TRUNCATE` and in a restored copy.

**Cause.** A block does not pin a table that is marked as [another's successor](reload-stops-halfway.md). The controllers recalled the table's new name, but not that the mark had gone.

**Fix.** They recall the mark and the time of the swap with the name. `recover_table` clears the mark too.

**Test.** `ForgottenRestoreTest`.
