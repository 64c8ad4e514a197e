# Readers saw a block's DDL without its rows

**Found by** independent testers (models), and review.

**How it showed.** After `INSERT INTO archive SELECT * FROM queue; TRUNCATE queue`, a snapshot found the rows in neither table, and a history kept an empty time for good. A panel on a view that took a dropped table's name gave 0. Others' writes got timestamps below a `TRUNCATE` and outlived it. A replaced view showed, at an earlier `read_at`, a state that it never had.

**Cause.** The catalog changed when the controllers decided, but the rows' timestamp lay ahead. Only tables had a start, only sample reads obeyed it, and a rename could lower it.

**Fix.** [Every name has a start](../intervals-of-names.md) that only rises. Statements, Java programs, histories and backups wait for it, and then write and pin above it.

**Cost.** The wait, and a field for views. A view that is younger than a `read_at` or a snapshot is now refused there.

**Test.** `NameIntervalsTest`, with the bugs of `PlantedNameBugTest`, `PinningTest.aSnapshotLiesNoLowerThanTheStartOfAName` and `RenamesAndOldRowsTest`.
