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

**Long errors on crowded disks.** Errors that lasted over a minute on every replica still set every store aside, with no room to mend them. A store is now given up for read errors only if its disk has room for a second one.
Otherwise the server goes on trying, logs what to do, and counts as silent for the controllers. After 90 s of errors on all three servers, whose disks were 60% full, the table was readable within 3 s and nothing was set aside (one run).
The cost is that a real bad sector on such a disk waits for an operator. Before, the server filled its disk with part of a copy, and then did too.

**Errors in a flush or compaction.** RocksDB takes no more writes after one, and the server ended with 70. Under steady writes, two seconds of errors ended all three. The node now replaces its process with a new run of
its command line once the file reads again, which is the crash recovery that is tested most. So does one whose store has not resumed after a full disk. All the node's roles are down for the seconds of a start. That needs Linux 5.11 and glibc 2.34; elsewhere it still ends with 70.

| option | why not |
| --- | --- |
| resume the database | RocksDB counts the error as fatal, and the Java binding has no call for it. |
| turn `paranoid_checks` off | It would also hide missing files, and corruption that a compaction meets. |
| reopen the store alone | It has no write-ahead log, so it would fall behind the replicas in memory. |

**The first script.** It spoils a sector on a stopped server, and then restarts the others until that one leads. That now never happens: the server meets the sector, and declines to lead.
A copy fails every read of one file of the server that leads already. All 21 exact queries in 90 s were right, the store was set aside and fetched again, and a new sample became ready (one run).

**Test.** `UnreadableFilesTest` hands the store RocksDB's errors, `HungStoreTest` has the leaders, `TabletQueryTest` the query, and `RestartTest` the new start. No test has an error inside RocksDB's own threads, which takes a preloaded library.
