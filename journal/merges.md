# Merging tablets and shards

## The problem

A table with rising keys and expiry split at its top for ever, and nothing merged at its bottom. With splits at 64 kB, 1,000 live rows sat
in over 200 tablets, and `count(*)` was refused, because the guard on exact scans counted tablets.

## Options

None of the losers was built. They fell to cases worked out on paper.

| option | why not |
| --- | --- |
| Put both groups on the same servers, freeze the right one, and let each left replica take over its local neighbour, as CockroachDB does | It copies nothing in the merge, but the move before it copies as much. And the left log then depends on state outside itself: every left replica needs a right one that has durably frozen. Here any disk may be an old copy, a store may be reset, and a force may pick any survivor, so each needed a way out. |
| Stage a large right tablet in the left log, in many entries | Rows are stored by table and key, so staged rows collide with a right replica on the same server. Staged elsewhere, the last entry has to copy them on the loop. |
| Two-phase commit, so that a freeze can be undone | It frees the right keys when the left tablet is down. But the decision would live in the left log, which is what is down. |
| Delete empty tablets only | A tablet with one row left would stay for good, and "is it still empty?" needs the same freeze. |
| **Freeze for good, and carry the whole right tablet in one entry of the left log** | Chosen. That log explains itself, so snapshots, replay and repair needed no change. A split costs nothing, so a large tablet is split and merged 3 MB at a time. |

The price: the right keys are unavailable while the left tablet or the controllers are, if that begins between a freeze and its absorption.
Rows are copied, so only a right tablet of up to 64 MB merges by itself.

## What each piece is for

| piece | the case that asked for it |
| --- | --- |
| `end_version` | Merge, split at the same key, and then a late copy of the first merge arrives. The ranges fit again. |
| `grown_version` | A late copy of the split from before the merge would revive the absorbed id. The directory also needs it to tell "has absorbed its neighbour" from "has gone back to before a split". |
| A silent tombstone, `ReplicationHost.end` | `dissolve` spreads: one survivor's tombstone would destroy the restored replicas of a tablet whose merge was rolled back. `withdraw` answers with an empty log: one old disk and one lagging replica could then elect a leader that had never frozen. |
| Every right replica flushes first | The merge destroys a lagging right replica. If that had not yet applied its last split, it would take its share of the child along. |
| A forced successor stays frozen | The merge may sit uncommitted in the left log, and commit after the successor has taken writes. |
| Change records keep their history number by range | Renumbering them to the left one's would validate the records of a forced predecessor on the same server. |
| A lineage for each absorbed range | With only the left one's, every witness of the right keys sees a fork. |
| Writes wait while the merge entry is in flight | The leader sends the rows that a write depends on, and would read the new keys too early. |
| Counting live rows | RocksDB's estimate includes tombstones. An emptied tablet never looked small, and a merged one would have split again on garbage. |

## Measured

All on a shared 32-core machine at a load average of 30 to 180, so the times are upper bounds.

| run | result |
| --- | --- |
| The expiring table above, 30 s after its last delete | 83 tablets with merges alone, where that delete was still refused. 10 with the guard's exemption too. |
| The slowest update of a key while its tablet merges, nine times each | 48 to 149 ms with 10 rows, and 168 to 388 ms with 2.5 MB. |
| `workload` at 3,000 writes a second for 100 s, with 13 merges in 66 steps, 9 splits and 2 kills | `check` passed. A merge took 1 to 16 s. |

## A wrong guess

*One new branch, begun at the later half's time, joins two lineages.* It also stretches the earlier half's last branch up to that time. In seed
12101251 at 74ffd786, restored servers merged before the left tablet had committed anything, and so it seemed to have lived through the writes that it had lost.
No witness spoke. That was the only failure in the first 5,600 seeds. Each half's way now first ends at its own time, with an empty branch.

## What the next 18,000 seeds found

| seed at 2b85055b | what | change |
| --- | --- | --- |
| 12120047 | The wrong guess above. | |
| 12080915, and 1019 at 8f99f3aa | The judge excused a forced tablet's keys as they were listed some seconds before the force, which was enough while ranges only shrank. The tablet had absorbed a neighbour since. | It excuses the keys that a tablet had while it was being forced. The force's notice now names them too, since an operator could be misled alike. |
| 12080915 | An operator's split and another's merge of one boundary undid each other dozens of times a second, as neither saw its own end. | A split waits half a second after a merge. |
| 12141091 | A survivor applied a split after it was chosen, so its successor never started. A second force left the child's keys to no tablet, with nothing to force. | Any keys that a force leaves uncovered are listed as a lost tablet. The child's rows are only in the files that were set aside. |

A check on real processes went back to before a merge and a later split, and forced the child first, as the status advised. The guard against
`accept_empty` looked for a leader's report that enclosed the child, and the old replicas only overlapped it. It now inspects the replicas themselves.
A force also left the keys of the children that it gave up to whichever leader reported them. It now continues or lists them in the same step.

About one restore in a hundred still ends refused, with or without merges: the only replicas of a tablet predate a split whose child is in service.
Cutting the survivor down to the keys that are still its own would end that.

## Operators' boundaries

They are pinned for good. A pin that lapses after a time would undo the splits of a table that is made on Friday and loaded on Monday, and
one that lapses once the tablet has been full needs more replicated state. A log that an operator cuts by day has to be merged by that operator.

## The guard

Counting bytes in place of tablets would have changed a released setting, and tablets also bound a query's pins. So the count stays, and a
table of under 1 GB is exempt. The gateway asks the controllers for the size only when it is about to refuse.
