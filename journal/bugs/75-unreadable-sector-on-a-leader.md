# An unreadable sector on a leader failed its table's queries

**Found by** an independent tester (a model), on real processes.

**How it showed.** One sector of one table file gave an I/O error. Scans, and gets of those keys, gave XX000 for as long as they were watched, while the tablets said `ready` and `/health` gave 200.

**Cause.** `RocksDatabase` counted only failed checksums as damage. And an exact query passed any failure of the store on as an internal error, for which no other replica is asked.

**Fix.** A file that cannot be read, or is missing, counts as damage: the store is set aside, and never deleted. If every copy went that way through a passing fault, each is
[mended](08-damage-in-every-store.md) from its own folder. A lack of room, memory, descriptors or permission is never damage, whatever status RocksDB gives it. A query that meets a failing store goes to another replica.

On a disk whose every read failed, that made a new folder each second. A store that is damaged again within ten minutes now stays empty for a while, up to four minutes (`HungStoreTest`).

**Considered.** Counting failed writes too. The files that RocksDB lists are sound after one, so the server still halts, and recovers from its log.

**Cost.** One passing read error has a server fetch all its replicas again. RocksDB tells reads from writes only in the words of its messages, so a new version needs a look at them.

**Test.** `UnreadableFilesTest` hands the store RocksDB's errors, and `TabletQueryTest` has the query.
