# Other faults of disks

**Found by** independent testers (models) and review.

| how it showed | cause | fix |
| --- | --- | --- |
| A store without its `MANIFEST` ended its server at each start. | RocksDB reports that as an I/O error. | It is [damage](75-unreadable-sector-on-a-leader.md), and the store is set aside. |
| A store that hung while its log was sound kept its leaders. | Only the log was watched. | `HangWatch` reads a byte of each file in turn, for 20 ms each second, and looks whether files grow while a flush or a compaction is awaited. A hung store gives up its leaders, gives 503, and counts as silent for the controllers. |
| A disk that filled during a flush hung reads, and the server exited once there was room. | The leader stayed. The server halted before RocksDB's next look for room, and its own flushes, tried twice a second, could keep RocksDB from resuming. | It hands over, waits, and goes on. It [starts again](75-unreadable-sector-on-a-leader.md) if RocksDB has not resumed after 30 s with room. |
| A fast load filled a disk to the last byte while replicas left it. | The compaction that frees a moved replica ignored the room. | [None does now](70-drop-frees-nothing.md). |

The probe at first read one file a second, at random, so that one hung file among a thousand went unnoticed for a quarter of an hour on average. And a query that was already in that file waited for good. It now fails on that server, and goes to another.

**Considered.** Making a server whose store hangs silent to its peers, like one whose log does. Its log still counts towards a majority, so that would stop tablets that can go on.

**Cost.** A listing of the store's folder each second, and up to 20 ms of reads.

**Left.** A load can still outrun the moves, and then gets 53100 until the leaders have left. A hang of a few sectors is noticed only if the probe or a flush meets them.

**Test.** `UnreadableFilesTest`, `HangWatchTest`, `HungStoreTest`, `FullDisksTest`, `StuckPagesTest`.
