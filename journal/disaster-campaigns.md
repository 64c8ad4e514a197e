# What the first large campaigns with disasters found

A seed replays only on its own commit. Each campaign ran on machines of 8 cores, 2,500 seeds each, in four to seven minutes.
No run hung or ran out of memory, with 16 GB of heap.

| build | seeds | failed |
| --- | --- | --- |
| 8a39710 | 20,000 from 7,000,000 | 11 |
| e4e41ea | 25,000 between 7,122,500 and 7,152,499 | 6 |
| The first fixes below, with half of the one for late splits | 22,500 between 7,222,500 and 7,249,999 | 311 |
| All but the last, just before 5af04de4 | 25,000 between 7,322,500 and 7,352,499 | 1 |
| 5af04de4, and backfills that read ahead | 22,500 between 7,422,500 and 7,449,999 | 0 |

## The faults

| seeds | what happened | fix |
| --- | --- | --- |
| 7010119, 7013027, 7018543, 7124943, 7138755, 7152467; after forces 7000115, 7002083, 7003487, 7011019 | Ages were understated, by 8 ms to 7 s. Old copies of the controllers started an epoch that nodes had already followed, or started below their time. | Each start of the clock has a random id, and heartbeats carry the node's whole reading. No watermark is raised after a break until all nodes have been heard. |
| 7139323 | A write overtook an earlier one of its client. A force had joined two tablets, so two of the client's queues shared one record of finished requests. | A client id for each queue. |
| 7007983 | A force was refused. A copy of the request came 8 s later, and was carried out. | The leader remembers the refusal. A new leader makes any request wait 5 s and ask again. |
| 7150719 | A client went on failing with "dropped" after `recover_table`. The simulator ignored the failed read, and complained 30 s later of a row that was never written. | The client asks again. Every read of a healed cluster must succeed. |
| 7005783 | A hole in a forced controller's log lay before the entries that added the others, so it took itself for a group of one and refused to start. | It stays damaged, and fetches from whoever calls. |
| 7018697 | A split was planned before a restart and made after it. Its child's id was too old to count as new, so a founder waited for a lost one. | The split is planned again with a new id, and the parent reports which child it made. |
| 7005107, 7147563 | A tablet that had gone back was split, then forced. Its child had no leader on record until it next reported, and then passed for ready during the 3 s that it takes to call it gone back. | A force asks for full reports. The simulated operator watches for 4.5 s, not 1.5 s. |
| 7340913 | A replica announced incarnation 2, learned that its group was new, and joined as 1. After a kill and the loss of a node, the survivor's stored 2 looked like a later life, and the tablet waited for an operator. | It waits up to a second for the last reports, and so joins as 2. If a member is silent for longer, the block is still possible. Joining as 2 without that member would let two lives share a number. |

Two more were found by reading. Old controllers made a tablet again, empty, if their copy showed it unstarted and its servers were
gone; now only a tablet that is younger than the last skip of ids is made again. And controllers restored with their memory
skipped no ids; now they do when they leap past a node's clock or to the date.

## Options, compared by argument

| problem | rejected | why |
| --- | --- | --- |
| Repeated epochs | A large or random step of the epoch at each break | Controllers that a force had left behind could then outrank the forced ones. |
| Repeated epochs | Leap whenever a node's ceiling is above the last break | An ordinary leap meets that test too, so each leap would cause the next. |
| An old child id | Stamp the child's founders with a new number | The stamp has to pass through the command, the members and the snapshots. |
| Unstarted tablets | Ask the surviving founders whether they took writes | A tick looks like a write. The simple rule costs an operator only if controllers restart and a founder is lost while a table is being made. |

## Wrong guesses

- *The leap past a forced controller's missed time (25d7350) ends the understated ages.* It did so for forces. Three of the next
  campaign's six failures were restores that repeated an epoch.
- *The controllers can give a split a new id by themselves.* Without the parent's word on which child it made, they recorded the
  wrong one. That is the third row of the first table: about 1.4% of seeds.

## 100,000 seeds at 9b83a2e0

Of the seeds from 9,000,000, four failed.

| seed | kind | what |
| --- | --- | --- |
| 9032835, 9081123 | disaster | A silent loss. A drain took effect while the copies were made, so the restored catalog omitted the one sample server that later saw the lost writes. `Replicas.reconcile` deleted its store, and its witness with it. Mended, with more of its kind, in [lineages.md](lineages.md#witnesses-that-were-deleted-unheard). |
| 9058719 | disaster | An age was understated by over a second. Traced later, with 9201235, in [cluster-clock.md](cluster-clock.md#two-clocks-and-the-rule-that-replaced-the-special-cases). |
| 9024017 | ordinary | One client's put overtook its earlier update of the key. The update had been given up as unknown, and a split then gave its keys a new client id, so nothing ruled out a late copy. That came with 5af04de4. Since 2cfde16a a queue that has left a write in doubt keeps its id through splits. On paper, a force that then rejoins those tablets, or a new id after `sequence_taken`, can still misorder writes. |

At 2cfde16a, 2 of 20,000 more seeds failed, both disasters, and neither was traced: 9201235 understated an age, and in 9227755 a read
showed a row that no history explains, as in 9081123.

## While the write path was rebuilt

| build | seeds | failed |
| --- | --- | --- |
| db11d239, with the faults above mended | 45,000 | 2 |
| ee7e74ed, with merges, relays and the own Raft core | 18,000 | 7 |
| d8ac81d6 | 4,000 | 0 |

The first build's were a restored majority that committed a second history for 0.3 s and was then overwritten with no report, and a server that stayed unhealthy.
Of the seven, three were a merge that hid a rollback of its left half, one a force that left keys with no tablet, one a clock that leapt 157 times, and one the judge,
which excused a forced tablet's keys as they were before a merge.

The seventh, 12081878, needed no disaster. A full disk refused a write, the tablet split, and the client's next write to the key went under a new id. Ten seconds
later the network repeated the refused request, and it was applied. The rule that a request names those given up had covered only writes in doubt; it now covers every failed one.

Each change had passed 2,000 to 5,000 seeds by itself. At one failure in 2,500, that is not enough to see a fault.

## 100,000 seeds at eb8409f4

Of the seeds from 14,000,000, eight failed. None was a wrong answer or an unreported loss. None is mended, and only one is traced.

| seeds | what |
| --- | --- |
| 14062191, 14088859 | After `force_tablets`, the keys from some key on "are in a tablet that no leader has reported", and a server stays unhealthy. 84d415d6 came later and mends a case like it, but was not tried on these. |
| 14040511 | All three controllers' states were damaged, and the one that was forced had a log that ended at index 2, before the cluster's id. It drew a new id, and every node halted. It should take the id from its own folder. |
| 14017392, 14051329 | The operator's first command fails with "they have not accepted this node". In the one that was replayed, no fault had been injected yet. |
| 14054778 | A tablet waits for a wiped server. No disaster. |
| 14097612 | Samples did not become fresh, with every node healthy. No disaster. |
| 14000069 | Watermarks took over 5 s to resume during a lasting cut. |

Seed 37153 of a build just before 161f29d4 reported a loss where nothing was lost, apparently after a tablet was made again. It is not traced.
