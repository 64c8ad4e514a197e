# A failed ADD COLUMN erased acknowledged values

**Found by** an independent tester (a model).

**How it showed.** `ADD COLUMN note text, ADD COLUMN id int GENERATED …` failed on a key, or was cancelled, with a plain error. Up to 602 notes that had been written meanwhile were gone.

**Cause.** Tablets refused unfit keys only once the column existed. So the statement added its columns, scanned the keys, and dropped all the new columns if the scan failed.

**Fix.** There is no undo any more. The statement first puts a *key check* into the table's descriptor, apart from its columns. Tablets log it, and refuse unfit keys. Then it scans, and one command
alters the table and ends the check. That command is refused unless the check has stood throughout.

The wait for the tablets' logs took a tablet that had just split as speaking for its unlisted child, and found the table by name. It now goes by key ranges and the table's id.

**Options that lost,** on paper. A table fence would stop all writes during the scan. A hidden column would use up a position at each failure, and every reader of the schema would have to skip it.

**Cost.** One more command, and one more entry in each tablet's log. A write of an unfit key during the second scan is refused, even if the statement then fails.
Such a column cannot be added while the cluster version is 0.4 (`0A000`). It can now be combined with other changes, which was refused.

**Tests.** `CheckedKeysTest.aKeyThatArrivesDuringTheScanCostsNoWriteToAnotherNewColumn`, `KeyChecksTest`.
