# Forces, and controllers that go back in time

## The problem

Four scripts on real processes, at commit 162becc:

| script | result |
| --- | --- |
| Two replicas are cut off, the tablet is forced, and they return | 1,946 of 3,484 later writes lost; a "fresh" sample had 439 extra rows |
| Three replicas are paused, and the tablet is forced | all three intact replicas deleted |
| A tablet is forced empty | a gateway that knew it never wrote again |
| All controllers restart from a copy a few seconds old | a new table showed another's 777 rows, and a new column another's values |

They have one cause. An id stood for one history, and nothing checked that it still did.

The options below were compared by reading the code and by argument. Only the chosen ones were built and run.

## The name of a tablet's history

| option | cost |
| --- | --- |
| Keep the id, and add a history number to routes, requests, replies, segments and Raft messages | Five kinds of message and five checks. The new leader would still send its snapshot over an old replica before that was saved, so replication would have to know of histories too. |
| **Give the survivor a new id** | Every one of those messages has the id already. The catalog already listed abandoned ids, which the forwarder checked. Old and new are different Raft groups. The price is that operators see the id change. |

The survivor becomes the new tablet in one batch of the store. Rows are keyed by table, so only its record and its retry
records move.

Wrong guesses:

- *Raft's own `force` can make an old replica apply its log, and `dissolve` can then remove it.* Both are contagious: the
  other old replicas hear of them and delete themselves, before their rows are saved. `withdraw` leaves silently.
- *The store is all that an old replica has.* It is flushed about once a minute, and after a restart the log is applied only
  as far as it is known to be committed. An acknowledged write can lie beyond that, so the whole log is applied first.
- *The survivor's range is what it was when inspected.* A split in the unapplied log would shrink it, and leave the right
  half to a child that was just given up. Splits in that part of the log are skipped, and a marker in the store makes that
  hold after a crash.
- *An empty tablet's route outranks the old one's.* The controllers gave it a high version, but the tablet counted from its
  own log, and its first report lowered the record. That was the unreachable tablet. Clients now also drop an abandoned
  route whatever its epoch, since an old group's index can grow without limit.

## Ids

| option | why not, or why |
| --- | --- |
| Learn the highest id from the nodes | A node that is down cannot tell. |
| Random ids | Replication relies on ids that rise, to know a group that is newer than a process. Every id would be long. |
| **Skip to the cluster's time at each break of the clock** | Old disks can prevail only if no controller ran on, which is exactly a break. Ids still rise, and stay short until the first full restart. |

The catalog records each gap. At first that replaced tombstones: a table was known to be dropped if its id was below the counter, in no
gap, and not in the catalog. [The controllers now record each end](bugs/99-leads-in-the-controllers.md). Catalog versions skip likewise, so the same test tells a node whether the controllers know the
version that it remembers. PostgreSQL's oids have 32 bits and were made from the table's id, so a table made after a gap
has an ordinal for them.

## Columns have no ids

A row knows its columns by position, so no choice of ids helps. Ids in the rows would cost a byte or more in every cell,
and a new format. Instead nodes keep their last catalog, and the controllers take the forgotten columns over before they
add one. Where that comes too late, the table leaves service.

## Why a forgotten table does not come back by itself

Its name may be taken. If it came back when the name was free, a later `DROP TABLE` of the new table would bring up the
old one under the feet of the next `CREATE TABLE`. So it waits for `recover_table`.

The first version of that left the recovered tablets without leaders, for good. Servers report only changes, and their
one report had been passed over while the table was unknown. The leader now asks for full reports.

## Results

| script | now |
| --- | --- |
| The old replicas return | three rounds, no write lost (6,435 in the last), and samples equal to the source |
| Three replicas paused | refused; 2,500 of 2,500 rows read afterwards |
| Forced empty | the gateway that knew the tablet writes |
| Controllers from an old copy | no foreign row or value |
| Two controllers are paused, the third is forced, and they return | the old pair's leader exited; a table made meanwhile stayed readable |

Old controllers under nodes that kept running showed one more fault. The nodes had followed a later epoch of the clock, and
ignored the restored one, so the sample was still stale after 25 s. With the leader moving past a node's epoch, it was fresh
after 0.2 s.

## Controllers that are restored with their memory

They have no break, so they skipped nothing until a heartbeat showed a later clock. For up to a second, a split could take an id that the lost
history had used. Their random generator is restored too.

| option, compared by argument | verdict |
| --- | --- |
| Ask the nodes before each id. | The one that remembers may be down, and every split and DDL would wait. |
| Ids from the cluster's time. | 16 digits from the first day, and the restored clock runs through the same times again. |
| Random low bits. | Ids after a break already take 51 bits. |
| Each command skips 1 to 99,999 ids and versions, by the nanosecond of its proposal (commit 26498c33). | Short ids, but a command in that second meets a lost id once in 50,000 times, and timing alone has few bits. |
| **Each command skips up to 2^34, by the kernel's randomness, and a break skips to the time in nanoseconds.** | About one chance in ten billion for each id taken in that second. Ids have 10 digits at first, and 19 after a break. |

A fixed large gap would let a burst of splits carry the counter past the time to which the next break skips, and lost ids would then fall outside
the recorded gap. So a command takes at most a quarter of the room below that time. Just after a break that leaves about 600 million values, and
a cluster that keeps up ten splits a second has about 200 million.

The catalog lists the last 16 gaps, so a lost table whose id
fell in one counts as forgotten and not as dropped, even before the controllers know. `OneHistoryTest` stands in for the restore with two worlds
of one seed; before the change they gave out the same ids.
