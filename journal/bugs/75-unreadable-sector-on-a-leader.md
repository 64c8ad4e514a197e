# An unreadable sector on a leader failed its table's queries

**Found by** an independent tester (a model), on real processes.

**How it showed.** One sector of one table file gave an I/O error. Scans, and gets of those keys, gave XX000 for as long as they were watched, while the tablets said `ready` and `/health` gave 200.

**Cause.** `RocksDatabase` counted only failed checksums as damage. And an exact query passed any failure of the store on as an internal error, for which no other replica is asked.

**Fix.** A file that stays unreadable, or is missing, counts as damage: the store is set aside, and never deleted. If every copy went that way through a passing fault, each is
[mended](08-damage-in-every-store.md) from its own folder. A lack of room, memory, descriptors or permission is never damage, whatever status RocksDB gives it. A query that meets a failing store goes to another replica.

On a disk whose every read failed, that made a new folder each second. A store that is damaged again within ten minutes now stays empty for a while, up to four minutes (`HungStoreTest`).

**A regression of the fix.** At first one failed read was enough. Another tester gave all three servers five seconds of read errors, with no byte harmed. All three set their stores aside, and on disks that were 60% full there was no room to mend them, so the table stayed down.
Now `UnreadableFiles` reads the whole file again each second, and the store is given up only if that still fails after a minute. Meanwhile the server gives up what it leads and applies nothing. Scans and queries are sent to another replica.
What no other replica can do for it (opening the store, and the reads of applying an entry) waits for the file, and so does a get of a few keys.

**Considered.** Counting failed writes too. The files that RocksDB lists are sound after one, so the server still halts, and recovers from its log.

**Cost.** A real bad sector keeps its server idle for a minute before it is rebuilt. RocksDB tells reads from writes only in the words of its messages, so a new version needs a look at them.

**Left.** Read errors that last over a minute on every replica still set every store aside, and mending needs room for a second copy. If a flush or compaction meets a passing error, RocksDB takes no more writes,
so the server ends with 70 once the file reads again, and recovers from its log when it is started. Under steady writes, two seconds of errors on all three servers ended all three. No test shows that, as it takes a fault inside RocksDB's own threads.

**Test.** `UnreadableFilesTest` hands the store RocksDB's errors, `HungStoreTest` has the leaders, and `TabletQueryTest` has the query.
