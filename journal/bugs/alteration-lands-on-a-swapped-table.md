# A generated column landed unchecked on a table that had taken the name

**Found by** an independent tester (a model).

**How it showed.** While `ADD COLUMN … GENERATED` scanned a table, two renames put another with the same columns in its place. That one got the column, which read NULL though it was `NOT NULL`.

**Cause.** The controllers compared the table's name and columns, and not its id.

**Fix.** The command carries the id. If the name means another table, the statement starts over on that one.

**Cost.** One field, from cluster version 0.5 on. Before that no `ALTER TABLE` scans.

**Tests.** `CheckedKeysTest.aTableThatTakesTheNameDuringTheScanIsNotAlteredUnchecked`, `KeyChecksTest.aLikeTableThatHasTakenTheNameIsNotAltered`.
