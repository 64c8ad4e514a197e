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

**Cost.** A real bad sector adds 5 s to each start until its file is trimmed. The log's state has a new optional field.

**Left.** A file is still deleted if its pages stay unreadable until the log has turned over. Damage that an earlier build stored lacks the new field, and stays.
An arbiter whose file stays unreadable for 5 s counts as a disk that forgets until its next start.

**Test.** `PassingReadErrorsTest`, `HeapStoreTest`, `ArbiterTest` and `DiskTest`.
