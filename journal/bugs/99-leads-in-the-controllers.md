# Leads in the controllers, backups and recovery

**Found by** independent testers (models) and review, who had no time to follow them.

## A lost table's id could pass for a dropped one's

**Shown** on virtual time, with real controllers and modelled tablet servers. Controllers that are restored with their memory and date notice no break. If they carried out over 16 commands that take ids before any node
that ran on reached them, the replicas of a table that they had forgotten were all deleted. A forgotten column was never recalled either.

**Cause.** A drop was inferred: the id was below the counter, in no listed gap, and not in the catalog. The catalog lists only the last 16 gaps, since it travels to every node. Versions were judged in the same way.

**Fix.** The controllers keep annals, which are in their snapshot and not in the catalog. Replicas are deleted only if those record the table's end, and any other unknown table is listed in `kept_data`. The annals also take each gap between
versions that leaves the catalog. So a node with a lost catalog is asked for it, and gets no newer one from the controllers before.

| option, compared by argument | verdict |
| --- | --- |
| List every gap in the catalog. | It would grow with each split, on every node. |
| Merge old gaps. | Ids and versions of this history would pass for forgotten ones. |
| Keep a gap until every node has been heard. | A node that joined in the lost history is not known. |

**Cost.** A new field in the snapshot, of at most 2.3 MB by calculation. A flag in a leader's first command begins the annals, so older logs replay as they did. The leader's review now always walks all replicas, as it did after any full restart. Nothing was timed.

**Left.**

- The annals hold 65,536 records of each kind. An older end leaves its replicas listed and kept. After more versions than that, a lost catalog is not recalled, and its tables are kept without their names.
- Ids from before the annals are judged by the old rule.
- The lost catalog had the same blind spot. It now [lists its changes](changes-on-restored-controllers.md).

**Test.** `LongAfterARestoreTest`, of which four cases failed before, and `ControlStateTest.anIdOfALostHistoryNeverPassesForThatOfADroppedTable`.

## The others

| lead | verdict |
| --- | --- |
| Controllers that are restored with their memory reuse an id. | Possible, about once in ten billion for each id, as [one-history.md](../one-history.md) works out. Not changed. |
| An old copy with `force_recovery` wins the race, and halts the healthy controllers. | Mended before: [the value names the last force](88-force-setting-works-twice.md). |
| A tablet that has not started counts as sealed. | [Shown and mended before](90-unstarted-tablet-counts-as-sealed.md). |
| A sample that is added during a merge of shards cuts a smaller one's history short. | [Shown and mended](99-leads-in-replication.md). |
| A backup leaves out a forgotten table with no notice. | [Mended](91-unreported-losses.md). |
| A cancelled drain begins later. | It cannot, since its permit lapses and it is withdrawn. `LateCommandsTest.aCancelledDrainDoesNotFollowAnUndrain` |
| Controllers are copied in the middle of a restore. | `ForgottenRestoreTest` stages it. |
| Damaged backup files, and a backup from a later clock. | `RestoreTest` stages both. |
| A rolling restart, and `discard_table`. | `OperationsTest` and `OneHistoryTest` stage them. |
| A backup fails if its gateway dies, or all of a tablet's servers restart. | It fails with an error and loses nothing, as the manual says. Not changed. |
| `TRUNCATE` with a tablet that has no leader stops the table. | It gives `40003`, as the manual says. Serving the new table before the seal would lose writes to the old one. Not changed. |
| Small tablets had not merged 25 s after an upgrade. | Explained. Tablets from the first release's `split_tablet` merged within 8 s of an upgrade (one run). Those from `tablet_splits` had not after 150 s, since the replay of `CREATE TABLE` pins them. Shards wait out `sample.retention`, which is 2 minutes; at 3 s they merged in 6 s. |
| One of 981 writes that a force lost was in no kept file. | Not reproduced: all 763 were in a file when the seed was run again. That seed destroys two of three disks under load, so only the samples hold the lost writes, and they trail by a tick. A write from the last tick then has no copy anywhere. It is still listed in `lost_writes`. |
| The watermark fell 57 s behind while 1,244 tablets with 8 KiB keys merged. | Not reproduced at that size: it was at most 5 s old while 929 merged to 449, on a loaded machine (one run). By reading, a segment carries both ends of its range, and the list of idle tablets is sent anew up to once a second while merges go on. That is 20 MB for 1,244 such tablets. Not changed. |

## A leader behind a thin link kept leading

**Found by** an independent tester (a model), and repeated on real processes. The calls to the controllers' leader and its answers shared 200 kbit/s for 22 s. Sample reads failed with `57P03`, and no DDL finished, for 18 s or more. Writes
went on, and all was well 2 s after the link was.

**Cause,** by reading. Frontier reports, heartbeats and reads of watermarks fill such a link, and time out in its queue. A leader is replaced only when its followers stop hearing it, and nothing measures whether other nodes are answered in time.

**Fix.** A heartbeat says for how long its node has gone unanswered. A node that waits in vain tries a follower, and a follower that hears this of most nodes asks the leader to hand over to it.
The leader's own view would not do, since a half-stopped cluster looks the same to it. Nodes that are down call no follower.

**Cost.** If the fault is an overload, or lies with the nodes, the leadership moves for nothing, at most once to each controller in two minutes.

**Test.** `SlowLeaderTest`. It holds the other roles' calls in the place of a queue.

**Left.** The handover was not seen on real processes. Behind a proxy, an idle cluster went on answering at 200 kbit/s, and elected another leader at 60 kbit/s. At 120 kbit/s with six readers, reads took seconds and DDL passed a limit of 3 s, under the same leader (one run each).
That has [a fix of its own](slow-leader-keeps-leading.md).
