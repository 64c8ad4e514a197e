# Read errors that passed during a start lost sound records of the log

**Found by** two independent testers (models), on real processes. It was a regression of [the fix for bad sectors](bad-sector-in-a-log.md).

**How it showed.** No byte was harmed in any of these.

| at a start, on every replica | result |
| --- | --- |
| The log's last pages failed two reads. | The file was cut short or deleted, with no copy. Up to all 300 acknowledged rows were gone, and the tablet was `ready`. |
| Earlier pages failed two reads. | The tablet, or the controllers' group, stayed down through later starts. The advised force left none of 30,000 rows. |
| One `stat` of a log file failed. | The file was overlooked, and its rows were lost. |
| The controllers' saved state failed two reads. | No leader until another start, and the advice to restore a backup. |

**Cause.** A page that failed once was read as zeros, and nothing afterwards told those from damage. The guard of the log's end read it again, and cut it off if that *worked*.
A damaged replica stores its short end, and the next start cut the whole log back to that. `Files.isRegularFile` is false on any error.

**Fix.**

- A page gets five more tries, a second apart. Those that still fail are remembered, and the start fails if one lies in or after the last write.
- A stored state says whether its damage lay in holes. Such a state no longer overrules earlier records: their entries are spliced back in, and the old end and base are taken from them.
- A group that has a machine, or whose split is applied again, but has no records counts as damaged while any page is unread.
- A node with a damaged replica tries the pages every 5 s, and starts again in place when one reads.
- The controllers' state is read again while no member offers one. An arbiter's file is renamed instead of deleted, and merged at a later start.
- A file that cannot be looked at is still listed.

The new tests found one more fault. Entries on both sides of a lasting bad sector could be read back in one piece, which halted the node after each start. Reads now go around the sector.

**What the fix missed.** A third tester (a model) lost 40 acknowledged rows. A replica filled its hole from a deposed leader while the third was down, and started again when the page read.
Recovery put the later, stale entries in place of the committed ones but kept the commit index, so two replicas applied them and outvoted the sound one.
A new seeded run, with other pages unreadable at each start, found that and two more faults. All 5,000 seeds that were tried now pass.

| fault | fix |
| --- | --- |
| A commit index outlived the entries that it was about. | Whatever drops entries in recovery lowers it. The committed ones are spliced back, which checks their terms. |
| The file with the unread page was deleted within seconds if it was an old one, since no entry pointed to it. | No file is deleted while a replica lacks entries and a page is unread, until the log is half full or the disk is full. |
| A second hole hid the state that recorded the first, so the replica passed as sound. Its next entries were later joined to others by index alone. | An entry says whether its log was damaged. Entries with marked terms join only where the term before them matches. |

**Cost.** A real bad sector adds 5 s to each start until its file is trimmed. The log's states and entries each have a new optional field. A replica that stays damaged may hold 1 GB of log.

A file whose pages stayed unreadable until the log was half full was still deleted, and the copy in `aside` has zeros for them. It is now moved there itself, which takes no room, but frees none either.

**Left.** Neither a node nor `salvage` reads a file that was moved so. Damage that an earlier build stored lacks the new field, and stays.
An arbiter whose file stays unreadable for 5 s counts as a disk that forgets until its next start.

**Test.** `PassingReadErrorsTest`, `ReplicationSimulationTest`, `HeapStoreTest`, `ArbiterTest` and `DiskTest`.
