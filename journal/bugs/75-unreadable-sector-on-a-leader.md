# An unreadable sector on a leader fails its table's queries

**Open.** Found by an independent tester (a model), on real processes.

**How it shows.** One sector of one table file gave an I/O error. Scans, and gets of those keys, gave XX000 for as long as they were watched, while the tablets said `ready` and `/health` gave 200.

**Cause.** `RocksDatabase` counts only failed checksums as damage. An I/O error neither sets the store aside nor moves its leaders.

**What a fix needs.** A failed read of the medium must count as damage. RocksDB gives the same status for a lack of file descriptors, which must not discard a store. No fix has been tried.

**Test.** `UnreadableFilesTest.aSectorThatCannotBeReadCountsAsDamage`, expected to fail. It hands the store RocksDB's error, and uses no real bad sector.
