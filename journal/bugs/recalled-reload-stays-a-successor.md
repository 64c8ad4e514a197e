# Controllers that went back recalled a table's names, but not what went with them

**Found by** an independent tester (a model), on real processes.

**How it showed.** The controllers were restored from a copy that was made during a reload. From then on a `REPEATABLE READ` block got `40001` for that table whenever it had been written since the block's first query, also after a `TRUNCATE` and in a restored copy.
A `read_at` from before the swap gave the half-filled table, and one from before a forgotten swap of two columns' names gave the other column.

**Cause.** A block does not pin a table that is marked as [another's successor](reload-stops-halfway.md). The controllers recalled the table's new name, but not that the mark had gone, nor the times of renames, before which reads are refused.

**Fix.** They recall the mark with the name, and take the later of each time. `recover_table` clears the mark too.

**Test.** `ForgottenRestoreTest`.
