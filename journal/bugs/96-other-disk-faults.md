# Other faults of disks

**Found by** independent testers (models) and review.

| how it showed | cause | fix |
| --- | --- | --- |
| A store without its `MANIFEST` ended its server at each start. | RocksDB reports that as an I/O error. | It is [damage](75-unreadable-sector-on-a-leader.md), and the store is set aside. |
| A store that hung while its log was sound kept its leaders. | Only the log was watched. | `HangWatch` reads a byte of some file each second, and looks whether files grow while a flush or a compaction is awaited. A hung store gives up its leaders, gives 503, and counts as silent for the controllers. |
| A disk that filled during a flush hung reads, and the server exited once there was room. | The leader stayed. The server halted before RocksDB's next look for room, and its own flushes, tried twice a second, could keep RocksDB from resuming. | It hands over, waits, and goes on. It still halts if RocksDB has not resumed after 30 s with room. |
| A fast load filled a disk to the last byte while replicas left it. | The compaction that frees a moved replica ignored the room. | [None does now](70-drop-frees-nothing.md). |

**Considered.** Making a server whose store hangs silent to its peers, like one whose log does. Its log still counts towards a majority, so that would stop tablets that can go on.

**Cost.** A listing of the store's folder each second.

**Left.** A load can still outrun the moves, and then gets 53100 until the leaders have left. A hang of one file alone is noticed only when the probe or a flush meets it.

**Test.** `UnreadableFilesTest`, `HangWatchTest`, `HungStoreTest`, `FullDisksTest`.
