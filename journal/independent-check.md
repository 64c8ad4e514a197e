# The independent check

The check was made eight times, each time by a model that had written none of the product. It read the design, the interface and
`docs/`, listed what they promise, and tested that on real local clusters. The third check was short: it ran the record and reviewed four commits.

**[The eighth check](#the-eighth-check), on `eb8409f4` and `84d415d6`, saw no silent loss or drift.** On earlier commits it found a force that left
keys without a tablet, and watermarks that fell. Both are mended.

**[The seventh check](#the-seventh-check), on `27c187bf`, saw no silent loss, drift or wrong answer in recovery.** It found that
sample servers can take far more memory than their settings say. The sections after it describe the first six checks.

**The sixth check, on `285adcf`, saw no promise break.** The record passed four fresh seeds, with 52 faults, 221,833 row writes and 8,491
sample reads. `workload` and `check` passed through 9 more faults, and [two new probes](#the-probes-of-the-sixth-check) through 54 rounds.
One probe run stopped on a mistake in the probe. The check had 16 minutes to run, so it repeated no other probe of the fourth or fifth.
[Some promises were not checked](#what-was-not-checked) by any, among them the clock's leap.

**The fifth check, on `f978cb1`, missed a break.** All its runs passed, but the simulator then found
[wrong sample reads](simulator.md#what-10000-seeds-had-missed) in 3 of 90,000 seeds, after a tablet was made again. `0aeaf27` fixes that.
A check of this size is unlikely to meet so rare a fault.

The earlier checks did find breaks, which are kept below. The second found two ways to lose a write, a stale answer that passed for fresh, and
a node that never became healthy. The third found that one of those fixes was incomplete, and a later review found another lost write. All have fixes.
Those marked **by the checker** have tests, but only `cbee992` and `273bf7b` have been reviewed by another model.

## The eighth check

It tested what came after `da31aeb2`: the own Raft core, idle tablets, merges, relays, copies of sample replicas, the new order of writes, backups and
`ALTER TABLE`. The promises were those of [guarantees.md](../docs/guarantees.md), [recovery.md](../docs/recovery.md) and [writes.md](../docs/writes.md).
The recorder and judge were throwaway scripts, on real processes with three to five tablet servers.

Writers sent single and prepared statements, batches in both orders, statements of many rows, deletes and increments. One table was busy, and another had ten
tablets that were mostly idle. Apart from the counters each key had one writer, and each write a value of its own. The judge compared every row of every read of a
100% or 10% sample, exact query, `REPEATABLE READ` block and restored backup with that record. It also checked ages, the order of watermarks and of a
connection's timestamps, and that refused writes never showed. It caught a missing row, a wrong watermark and a short age that were planted in a record.

All the while, operators split, merged and moved tablets, split and merged shards, took backups, and added, renamed and dropped a column.
Sample servers folded every second or two. Most runs slowed their copies to 48 kB a second, so that faults would meet them. Many copies then timed out, and
the next donor or the source took over.

| runs | faults | result |
| --- | --- | --- |
| Ordinary: 39 faults on `eb8409f4`, 22 on `84d415d6` | Kills, pauses and emptied disks of leaders during splits and merges. An old leader that resumes while the others are paused. A sample server emptied, and another stopped while it fills. Old disks. Kills of whole roles, and of everything. Cuts of one node, of a minority with its clients, and of random links, also one way. One run had 120 MB of rows. | 328,067 acknowledged row writes, 46,891 increments, 14,780 sample reads, 750 exact reads of a table, 52,195 reads by key, 508 checks of a column and 24 restores agreed, through 898 splits and 823 merges. |
| Disasters: 14 on `eb8409f4`, 14 on `84d415d6`, with writers running | Tablet servers rolled back across merges and splits: all, two, to different moments, with the controllers, or with old or empty sample disks. Two emptied disks. Flipped bits in every log. Forces of a lagging survivor, of paused replicas, and across a cut. Controllers rolled back, or forced while the lost ones return unwiped. | Of 40,529 acknowledged inserts 7,459 were lost, each within `minitable.lost_writes`, a force's notice or a salvaged file. None of 4,242 sample reads was wrong, or mixed two histories. Samples ended equal to the source. |
| Folders of `162becc`, opened by `eb8409f4` | A kill and a clean stop under load and splits, then merges and a kill of everything. | Every row agreed with the record, as did 18,181 rows of nine types in the source and a sample. |

Before that, 84 ordinary faults, 28 disasters and two upgrades were judged on commits from `58b6643a` to `a4a95d25`. Those and the runs that did not end found these:

| finding | outcome |
| --- | --- |
| Tablet servers went back to before a merge and a later split. The status advised `accept_empty` for the child, whose rows were all on running servers, and the call was accepted. Some keys then had no tablet, and no command brought them back. The guard asked whether the old parent enclosed the child, and after a merge it only overlaps. | Mended in `84d415d6`. Its script passes at three split keys, and so do 14 disasters in which the operator typed every advised call at once. |
| After all controllers were restored or forced, four reads got a watermark 2 to 5 s below one that another connection had seen. | Mended in `eb8409f4`, after which six such disasters showed none. `guarantees.md` lists what remains. |
| A gateway that is cut off with a forced tablet's old replicas answers exact queries from them. The manual named only its writes. | It cannot know of the force, so this is now listed. The last run left that gateway's 19 queries unjudged. |

Some runs stopped on mistakes in the scripts, and are not counted. Two emptied controllers that had rightly rejoined, and two met ports that outgoing connections had
taken. In two more, a folder was not empty just after its server had been killed and the folder deleted. An engine worker that was still starting is the suspect. It did not recur in the two reruns.

### The changed tests

Every hunk that removed a line from a test or from the simulator between `da31aeb2` and `844f82ec` was read.

| test | verdict |
| --- | --- |
| `BadMachineTest`, the slow disk | **Weaker.** An idle tablet no longer waits for its leader's disk, so the test had added writes, but they ended 8 s before it looked at ages. They now go on to the end. It passes, and fails with balancing off. |
| `ConsensusTest`, deleted | It tested that MicroRaft swallowed no error. `Host` now halts on any error in a received batch. |
| The simulator's excuses | A rollback is excused only for keys with no surviving replica, which is narrower. A force also excuses the keys that the tablet gained while it waited, which its notice names. |
| The simulator's operator | It forces only what the status advises, and waits 1.5 s for a whole cluster where it waited 4.5 s. That excuses no more losses. |
| `PlantedBug` | One bug moved with its code. One that was added and removed within these commits, a frozen tablet that goes on, is hidden by a second guard. |
| `ScaleRunTest` | The same limits, measured over a longer time. |
| `SameAsPostgresTest`, `refused.sql`, `WritesTest` | Some refusals became answers. Other cases take the refusals' places, but for the shared limit on large values, which is gone. One series there shrank from 400,000 to 120,000 rows. |
| `EvaluatorTest` | One case lost its `ORDER BY`, since large sorts now go to the engine. |
| The rest | As strict, or stricter. They follow new message formats and interfaces. |

### Not tried

The Java client, `TRUNCATE` and `DROP` under faults, forgotten tables, the loss of unsynced writes, memory snapshots, wrong or leaping dates, full disks, TLS, S3,
damaged sample files, and aggregates other than a group for each key. Samples had under 20,000 rows, and most sequences ran once. A force whose notice says that
its replica predates a merge excused every earlier write to its keys. In two runs on a busy machine, most exact queries met their own timeout of 0.7 s.

## The seventh check

It tested the new recovery rules, the column store and its executor on real processes, with throwaway scripts. The promises were
1, 2, 3 and 6 of [guarantees.md](../docs/guarantees.md), the tables of [recovery.md](../docs/recovery.md), and that no statement ends a node.
The rule was "right, or refused and reported".

Three writers upserted and deleted 8,000 to 40,000 keys, each write with a value of its own. Two readers compared a 100% and a 10% sample
with that record at their watermarks. They also repeated eleven aggregates, some at older watermarks, and worked each out again from the
rows: groups, extremes, moving windows, distinct counts, top lists, and joins to a table that changed. An exact query checked the order
of three counters in three tablets. After a rollback, samples had to equal the source, and each lost write had to lie in a range of
`minitable.lost_writes` or of a force's notice.

| kind | sequences on `27c187bf` | count |
| --- | --- | --- |
| Logs | Bits flipped in three logs with a split, or with lost bookmarks; in two, with a split and a kill of everything. A dead server beside an old disk. Each server killed in turn. | 5 |
| Tablets rolled back | Across a split, with one old sample disk, or split again before the samples return. With sample disks as old, or newer. With the controllers. By a single delete. | 6 |
| Forces | The old replicas return to restarted gateways while the survivor and controllers are paused. The controllers forget the force, with and without the sample servers. | 3 |
| Controllers rolled back | After `ADD COLUMN`, `DROP`, `TRUNCATE`, `CREATE` and a split, in four orders of restart. The forgotten tables were recovered whole. | 4 |
| Both sample servers killed | With a fold every 2 s: during a backfill or shard split, after `ADD COLUMN` or a long pause, and with flipped, cut, removed or old files. | 10 |
| Statements | Long strings, many groups, long lists and deep nesting, two or twelve at once. All nodes stayed up. | 104 |

The runs had 1,191,296 acknowledged row writes, 802 whole sample reads, 7,582 aggregates and 2,360 exact queries. None was wrong.
Rollbacks lost the latest writes of 19,851 keys, all within reported ranges, and no other sequence lost any that was judged.
Writes from before a force of a lagging survivor were not judged.

Found, and not mended:

- **A sample server's memory is not bounded by its settings.** With a heap of 1 GB and `sample.memory=512MB`, nine groupings at once by 400,000
  texts of 256 bytes took it from 0.3 to 3.4 GB of anonymous memory, workers apart. A full collection after the first burst left 2.2 GB.
  The queries timed out or got `53200`, but a small machine would have killed the server. The cause is not known. Native memory that waits
  for the collector, and the C library's arenas, are the suspects.
- After controllers forgot a force, both runs listed losses in `minitable.lost_writes`, though the record showed none.

These passed on `45ada60b`, and were not repeated: a damaged log beside an emptied disk, a bit flipped under a running sample server, and
five more orders of tablet rollback, most of them judged without the reported ranges. Not tried at all: partitions other than pauses, the
loss of unsynced writes, writers that run through a tablet rollback, forcing the controllers, `accept_empty`, memory snapshots, the Java client,
`REPEATABLE READ`, `salvage`, large updates, and samples of more than 400,000 rows. Most sequences ran once, at a load average of 60 to 100 on 32 cores.

## The problem

`minitable workload` and `check` already judged the promises, but their authors also wrote the servers, and they
leave gaps. Reading `lab/check` showed the first checker these:

- Only the Java client writes. Nothing recorded SQL writes under faults: counters, conditions, statements of many rows,
  or whether an error other than `40003` really means that nothing was written.
- The order of one connection's timestamps is not checked, and nor are `TRUNCATE` and `ADD COLUMN`.
- After a delete of unknown outcome, each read of the key is judged alone, so the row could vanish and come back.
- A distinct count has no upper bound.

None of these makes a verdict of `check` wrong about what it covers.

## The method

`PromisesTest` is a second recorder and checker. It works out the hash for itself and shares no logic with either.

```sh
mvn -pl acceptance -am test -Dsurefire.failIfNoSpecifiedTests=false -Dtest=PromisesTest \
    -Dminitable.seed=202 -Dminitable.rounds=4
```

Six SQL writers on both gateways and a Java client share 1,000 keys, and every write leaves a tag of its own. Three
analysts read samples under every watermark setting. Three users fill, read and truncate a second table, and one reader hops between the
two. An operator splits, moves, drains, audits, adds columns, and adds and drops samples. A round has these faults in a seeded order:

| fault | what happens |
| --- | --- |
| crash | `kill -9` of up to one node a role, and again while they rejoin |
| pause | `SIGSTOP` of up to one node a role; as another fault, of two tablet servers |
| old disk | One peer misses writes. The victim's folder is rolled back, and the peers that have those writes are paused. |
| empty disk | Up to one folder a role is deleted. |
| outages | All sample servers; all controllers; all nodes. |
| from the second round on | A tablet server's folder is deleted as a move goes to four voters. All nodes are killed, and up to one folder a role is deleted. |

The last fault rightly blocks a tablet that is being split at that instant, so the test suite, which runs one round, leaves it to
`ForgetfulDisksTest`. No run met that instant.

A fault lasts 0.5 to 4 s, and one in eight lasts 18 s, so that the controllers give the node up. The retention is 8 s, so
that folds and shard switches happen meanwhile. The seed fixes choices, not timing.

**The judge was tested too.** `EvidenceTest` has records with one fault each, and four bugs were planted in real clusters.

| planted bug | result |
| --- | --- |
| Increments are sent without their condition. | The checker named the lost updates. |
| Restarted replicas vote at once. | A controller halted during the old-disk fault. That fault at first only replaced the folder, which two good peers outvote. |
| A read does not wait for its connection's earlier watermark. | Caught in one round. |
| The client sends a key that is still in flight. | **Missed** while the repeated writes were all given at once. Now they are given while a burst waits, and one round caught it. |

### The probes of the sixth check

Probes are not committed, and no bugs were planted to test them.

| probe | what it does | result on `285adcf` |
| --- | --- | --- |
| workload | The fifth check's, with seed 711, for 300 s. Five times a laggard's leader lost its disk. One node of each role was killed, paused and emptied, once each, and everything was killed once. | `check` passed 350,041 writes, 3,084 estimates, 528 listings and 3,612 watermarks and ages. The audit found no mismatch in 122,725 rows. |
| given up | Seed 722, on five tablet servers with `controller.repair_after=3s`. A round runs `CREATE TABLE`, `create_sample` and another table's `TRUNCATE` together, under inserts and sample reads. Two or three servers are paused for 5 to 8 s, from 0.1 s before to 0.3 s after those begin. | In 38 rounds the controllers logged 76 times that they were making a tablet again. There were 90,537 acknowledged inserts. All 76 comparisons and 2,789 sample reads agreed. |
| splits | Seed 731, on three tablet servers under inserts. One is killed, and three splits are made while it starts or as soon as it answers. Within 1.5 s of the cluster being whole, everything is killed and another tablet server's disk is emptied. | In all 16 rounds it became whole unaided, at most 13 s after `cluster start` returned. There were 25,796 acknowledged inserts. All 16 comparisons and 1,341 sample reads agreed. |

A comparison follows each round, for each table. The source must have every insert that was acknowledged after the last `TRUNCATE`, none from before it
and none that was refused. The 100% sample must equal the source, and an audit must find no mismatch. A sample read that began after the `TRUNCATE`
must have the count and sum of the source's rows up to its watermark.

Seed 721 of "given up" stopped in its first round, because the probe did not expect a NULL from `minitable_watermark()`. A small table that has
no sample yet is [read from the source](../docs/analysts.md), with no watermark. The probe now counts such reads and does not judge them. Seed 722 had 14, at most one for each new table.

### The probes of the fifth check

| probe | what it does | faults |
| --- | --- | --- |
| workload | `workload`, seed 611, for 400 s on three tablet servers: 50,000 rows, 1,000 mutations a second, three samples up to 100%. Only 512 kB of log is retained, so laggards need snapshots. Then `check` and an audit. | 12. Six times a tablet server was paused for 6 to 12 s, the busiest leader's disk was emptied, and the paused one resumed. One node of each role was killed twice, paused twice and emptied once. Everything was killed once. |
| counters | 16 sessions on both gateways change 24 rows by key, by `UPDATE` and `ON CONFLICT`, with `abs`, `md5` and `lower`. Each change counts up, hashes a chain, and returns the tag that it replaced. Others read by key through functions, read the 100% sample, and load 3,000 rows at a time by `COPY` and `import`. | 25, seed 621: 5 kills and 4 pauses of one node a role, 4 times a tablet and a sample server emptied, 4 kills of both gateways and 4 of everything, 3 full disks on a tmpfs, and drains under a pause and two kills. |
| loads | Loads 200,000 rows by `import` and by `\copy`. The fault comes once the first row can be read. | Each of these for each: a tablet server killed, one emptied, the gateway killed, everything killed, everything killed just after the answer, and a sample server's disk full. |
| queries | Compares statements with PostgreSQL, which for estimates holds a copy of the 10% sample. | None. |

### The probes of the fourth check

Those under faults ran together, on four tablet servers and two sample
servers, with a retention of 30 s and `gateway.two_round_rows=2000`. Writers churned two sampled tables of 30,000 and 40,000 rows, and made 13 splits.
The 20 faults were 7 kills, 4 emptied disks, 4 pauses of one or two tablet servers, 4 outages of a role and a kill of everything. The counts
include a rolling restart.

| probe | what it does |
| --- | --- |
| panels | Pins a watermark, asks 17 panels at 10% or 100%, and copies the 100% sample into PostgreSQL, through libxxhash for 10%. Every digit must agree, and floats to nine. The panels have totals, top and bottom lists, quantiles, moving windows, extremes, a distinct count, quotients and JSON. |
| scans | Asks the same panels of 500,000 source rows while an unread column is updated, and compares with PostgreSQL. |
| batches | Sends up to 30 inserts of new keys, for one tablet or several. A quarter to a third of the lists have a duplicate or a NULL planted, and a third of psycopg's have a timeout of 300 ms. After the faults, the stored rows and timestamps are compared with each answer. |

## The promises

This is the list as of `f978cb1`. "Record" is `PromisesTest`, which ran on that commit and on `285adcf`, as did the workload.
**The first table's other probes ran only on `f978cb1`, and those of the other three only on `ae2a7b0`.** A plain "probe" is a statement whose answer is compared with
the documents, the source or PostgreSQL, with no fault unless one is named.

### Probed on `f978cb1`

| promise | how it was checked |
| --- | --- |
| The five promises of [guarantees.md](../docs/guarantees.md#promised), as `check` judges them | Workload: 450,035 writes, 4,402 estimates, 825 listings and 5,227 watermarks and ages passed. The audit found no mismatch in 148,877 rows. |
| A laggard recovers after its leader's disk is lost | Workload: all six times, the two survivors answered a count of the whole table before the third was started. That took 2.5 to 4.1 s four times, and 13 and 16 s on the overloaded machine. The instant that `f978cb1` fixes was not staged on real processes. |
| A change that is computed with a function loses no update | Counters: 53,970 acknowledged changes formed one chain a row, in the order of timestamps and of real time. Of 189 that lost their connection, 36 were applied. No tag of the 69 refused ones showed. 970 sample reads agreed at their watermarks. |
| A kept plan answers for the row that it is given | Counters: 14,690 reads by key were right, and none was stale. Queries: 414 reads and 216 updates by key, over 13 columns with NULLs, extreme values and errors, agreed with PostgreSQL. |
| An exact query keeps its conditions on keys | Queries: 12 ranges and lists of a compound key. |
| A group of one key is not scaled, nor is an outer join's padding; what cannot be told is refused | Queries: 11 answers agreed, and 16 queries that should be refused gave `0A000`. |
| `COPY` and `import` write everything if they succeed, nothing for a bad value, and otherwise say that rows may be written | Counters: 334 that succeeded were whole, and 97 with a bad last line wrote nothing. Of 49 other failures, the 5 that left rows had given `40003` or lost their connection. Loads: 8 succeeded and were whole. The 4 that lost their gateway left only right rows, and `import` warned of them. The sample agreed each time. |
| With a tablet server's disk full, no write is lost and the cluster goes on | Counters. At 300 MB it was `full` after 0.7 s, and led nothing 0.7 s later; 69 changes in the whole run got `53100`. At 50 MB `/health` gave 503. With no room at once it halted, and said why. Writes and sample reads went on in each case, and it caught up afterwards. |
| So it does with a controller's or a sample server's | Counters: at 50 MB the controllers' leader handed over in 1.0 s, and gave 503. Loads: a full sample server reopened its shard again and again, and answers stayed right. |
| `undrain_node` fails a `drain_node` that still waits | Counters: the drain waited for a paused server, and failed with `55000`. The node stayed `up`. |
| `drain_node` returns when the node has no replicas | Counters: once, with a controller and a tablet server killed meanwhile. |

### Writes

| promise | how it was checked |
| --- | --- |
| An acknowledged write survives, and each row is linearizable | Record: every write and read of a key must follow from the row before, in timestamp order and in real time. Batches. |
| No increment is lost or doubled; conditions hold | Record, with the counter that `RETURNING` gave. |
| Any error but `40003` wrote nothing | Record: a refused write's tag never shows. Batches: 570 such errors left no row. Probes: duplicates, bad values, the last line of a long `COPY`, query strings, `BEGIN`. |
| Timestamps rise for a key and for a connection | Record, and batches. |
| The Java client applies a write at most once, and a key's writes in the order given, though several are in flight; `erase` always applies | Record. Probe under faults: 240,603 puts, in runs of 40 to one key, had rising timestamps, and the last of each run was the one stored. |
| `writeInOrder` has rising timestamps, and `writeUntilMiss` stops at a miss | Batches: 4,909 and 4,927 lists. Each reported timestamp was the stored one. |
| Statements that share a commit have rising timestamps, and none is applied behind one that failed | Batches: 12,479 psycopg pipelines and query strings, and 7,365 JDBC batches. The 14,920 that succeeded were whole. The 4,348 with `40003`, most of them planted, and the 6 that lost their connection left a prefix that ended before any planted error. |
| Writes go on without sample servers or controllers | Record for the first. Probe: 800,000 updates with neither. |
| `TRUNCATE` removes all earlier rows and no later one | Record, on the source and the sample. |

### Reads

| promise | how it was checked |
| --- | --- |
| A sample is exact at its watermark, and never partial | Record: each key of each listing, and audits during faults. Probe: audits after the faults. |
| A refreshed panel equals a scan | Record. Panels: 3,876 were equal, and 890 more by `read_at` at earlier watermarks. How many of them were refreshed was not counted. |
| An exact scan gives PostgreSQL's answer, though threads share it | Scans: 266 were equal. |
| Quotients have PostgreSQL's digits, and JSON its text | Panels and scans. Probes: 10 more queries beside PostgreSQL. |
| Estimates are scaled once | Record: a repeated panel equals the scaled listing at its watermark. Probes: a join, a subquery, a window. |
| Bounds with a survey are the same on every gateway at one watermark, and a notice and `EXPLAIN` name it | Under the panels' faults, 165 pairs agreed and held their estimates. Probes for the notice and the plan. |
| What would mislead is refused | Probes: 19 queries. |
| Samples nest; `read_at` and `REPEATABLE READ` pin | Record, and panels. |
| A table's watermarks never go back, across gateways and `TRUNCATE`; nor do one connection's across tables | Record. |
| `min_watermark` shows one's own write | Record. |
| One notice a read; stale reads are refused or marked | Record, at limits of 0.5, 2 and 10 s. Probe with a stuck table: `72000`, or a warning. |
| Ages are never understated | Record, against the test's monotonic clock. |
| An unreachable sample gives `57P03` within the limit | Probe: 2.0 s without sample servers and 2.7 s without controllers, at a limit of 3 s. So does an unknown table without controllers. |
| `ADD COLUMN` disturbs no sample | Record. |
| The hash | Probe against libxxhash: the three vectors, 11 key types and two compound keys, at three rates. |
| Names, settings and SQLSTATEs of the interface; some limits and refusals of `docs/sql.md` | Probes. With the others that ran beside them, 166 comparisons, made twice. |

### Operations

| promise | how it was checked |
| --- | --- |
| Old and empty folders rejoin; no node halts | Record: after each fault the cluster must become whole and fresh unaided. That exercises the rule for rejoining and the controllers' check of heartbeats, but stages none of their rare cases. |
| One lost disk blocks nothing, during a move or after a kill of everything | Record: 8 faults of each kind. |
| An old copy beside an emptied disk blocks, and does not lose in silence | Probe: the tablet was `unavailable` and answered nothing. |
| `force_tablet` is refused with a leader, says what may be lost, and rebuilds samples | Probes. On that tablet, the lost write was after the time in the notice, and the new sample equalled the source. |
| Timestamps rise and samples recover after the controllers were down | Record. Probe: after those 800,000 updates, which counted on by 0.8 s. |
| No write fails in a rolling restart | Probe: three controllers and four tablet servers, under a counter and the Java writers. |
| `cluster start` starts what is down and adds servers. If a node stops, it says why, forgets the new settings and leaves the rest. | After each kill of the probes; and probes with another sample server and an unknown setting. |
| `cluster status` has the fixed fields, and says which nodes are up; `/health` and `/metrics` answer | Probe, and after each kill of the probes. |
| A folder cannot start as another node; a period of zero is refused | Probes. |
| A session can be cancelled, ended or timed out, but not by another user who is no admin | Probes. |
| With certificates, SQL needs TLS and a password, and the console a login. Each kind of user has only its rights, also in an open session. Logs hold no password. | Probes. With the others on that cluster, 27 comparisons. |

## The runs

| commit | seeds | faults | row writes | of unknown outcome | sample reads | result |
| --- | --- | --- | --- | --- | --- | --- |
| First check, several | 1 to 11, in 14 runs | 201 | 907,983 | 22,180 | 33,964 | 9 passed. The other 5 are explained below. |
| First check, `7de9976` to `468d52b` | 21, 31, 32, 41 | 48 | 276,677 | 6,790 | 8,852 | Passed. Seed 22, with false dates, **stalled**. |
| Just before `2bc0b1d` | 101, 102 | 56 | 362,737 | 8,175 | 12,177 | Passed. |
| `4cecbba` | 105 | 28 | 49,342 | 1,580 | 5,145 | Passed. |
| `4cecbba` | 106 | 6 | 66,498 | 2,116 | 7,564 | **A node never became healthy.** The history was not judged. |
| `273bf7b` | 106, 201, 203 | 114 | 486,507 | 12,903 | 22,559 | Passed. |
| `273bf7b` | 202 | 0 | | | | The test copied a folder before `SIGSTOP` had taken hold, and a file went. It now copies again. |
| `b045ae6` | 202, 204, 205, 206 | 152 | 595,530 | 15,939 | 31,100 | **Passed.** |
| `6d88041` | 301, 302 | 36 | 129,401 | 3,289 | 4,945 | **Passed**, in two rounds each. No probes were run. |
| `41e3ce1` | 401, 402 | | | | | Passed, in two rounds each. |
| `ae2a7b0` | 501, 502, 503, 504 | 82 | 426,772 | 11,464 | 18,243 | **Passed**, in three, three, one and two rounds. |
| `f978cb1` | 601 to 605 | 120 | 501,513 | 13,828 | 20,101 | **Passed**, the first three in three rounds and the others in two. |
| `2060b8d` | 606 | 8 | 47,605 | 1,416 | 1,312 | Passed, in one round. |
| **`285adcf`** | 701 to 704 | 52 | 221,833 | 6,122 | 8,491 | **Passed**, the first two in two rounds and the others in one. |

On `b045ae6`, all 1,450 comparisons of the probes agreed. `workload` ran at 4,000 mutations a second through a kill, a pause of both sample
servers and two emptied disks. `check` passed its 780,047 writes and 3,765 watermarks, and the slowest write took 1.0 s.

On `ae2a7b0`, three clusters shared ten cores, at a load average of up to 100, with their folders in memory. The test's only change was its range of ports.
Seed 501 waited 150 s for a move to begin, of the 180 s that the test allows. The logs show a drain just before a kill and no move after it, so
the operator's `undrain_node` had probably failed, leaving no server to move to. The test now repeats an undrain until it holds (`5c6fb49`). Staging that
showed a fault: a `drain_node` that was still waiting set its drain again at each poll, and so undid another session's undrain. It now fails instead.

On `f978cb1` the test ran unchanged. Up to five clusters shared 20 cores, and briefly a sixth, at a load average that passed 120, so the
times above say nothing about speed. In the workload, 526 answers were refused, failed or stale, and the slowest write took 39 s.

On `285adcf` it also ran unchanged. Five clusters shared 16 cores, at a load average that reached 140. In the workload, 970 answers were refused,
failed or stale, and the slowest write took 80 s. The two survivors of a lost leader served after 3.2 to 7.1 s four times, and once after 44 s.
Their logs show them fetching 23 snapshots from each other throughout that time, with pauses of at most 6 s.

## What the sixth check's review found

The changes were only read. Their tests were not run with the fixes taken out.

| commit | finding |
| --- | --- |
| `0aeaf27`, abandoned tablets | No fault. One command writes the new bands and the list, and the forwarder takes both from one descriptor. An abandoned tablet with an older catalog can feed only the old bands. `TRUNCATE` clears the list, but its table has a new id. |
| `0aeaf27`, the watermark's wait | No fault. The wait is skipped only if a band is ready, and both `TRUNCATE` and making a tablet again replace all bands. A tablet never stops counting as started, and a late record names bands that no longer exist. |
| `285adcf`, planned children | No fault in making a tablet again, since one that has not started holds no write. With `force_tablet`, the replicas of a child that the controllers never heard of are now deleted if their servers return. The operator has accepted the loss of those keys. |
| `907467a`, a blank replica announces no life | No fault. Peers store nothing for life 0. A member still counts as heard only once it has stored this life's number and nonce, and a blank replica cannot join, so it promises nothing unwitnessed. |
| `6a90bc6`, a closed snapshot | No fault. Only a closed store's error becomes `57P03`. It stays an error, so a receiver cannot take it for the snapshot's end. |

## What the fifth check's review found

| commit | finding |
| --- | --- |
| `f978cb1`, a laggard goes by the latest sender | No fault. The index only decides whether to fetch a snapshot, and from whom. The rules for installing one are unchanged: it must be past what is applied, and the log is dropped only if it lacks the snapshot's committed entry. So no committed entry is forgotten. A late message from an old leader can raise the index again, until the present leader's next append. The new case in `OneLostDiskTest` passes, and fails with the change taken out. |
| `51d410f`, a full leader hands over | No fault. It uses the existing handover, to a voter that has synced the whole log and must still win an election. A follower's word on its disk counts in no quorum. That word is kept while the follower is silent, which can only withhold a handover. |
| `5c6fb49`, the record repeats an undrain | As strict as before: no assertion, limit, fault or random draw changed. The repeats would hide an undrain that reports success and does nothing, which the test never asserted. `TabletPlacementTest` and the probe above do. Seeds 601 to 603 repeated 10 undrains. |

## What a review before the fourth check found

Another model, which wrote none of them, read the changes after `559dd4e` to rejoining, the order of writes, the clock, exact scans and
refreshes. It staged what it found, and the authors made the fixes, which it then read.

| commit | finding | what became of it |
| --- | --- | --- |
| `442d11d` | **A lost write.** A witness stores a life that is still joining, goes back to an old disk, and rejoins. That life's report did not name it, so the witness later vouched for an older copy beside an emptied disk. Found on paper; a directed test diverged. | `78bfda9`, with that test in `NumberedLivesTest`. |
| `5eee902` | The statements of a batch that had timed out behind a stuck tablet were all sent later. | `7a851e5`, with a test. |
| `5eee902` | A failure to answer a statement that had matched no row could say that nothing was written, when the next one was. On paper only. | `7a851e5`, tested in `BatchesTest`. |
| `5eee902` | Two promises were too strong. A later call can write a key before `writeInOrder` does. After `40003`, statements that a driver calls aborted may have been applied. | The docs now say so. |
| `88b1221` | A made-up timestamp, given to the Java client's `commitAfter`, moved a real cluster's clock by 50 minutes for good. | `bddfe61` removes the method. |
| `8eab72c` | After forced controllers had gone back in time, a late heartbeat could keep a living node out. On paper only. | `bddfe61`, tested in `ControllersTest`. |

It found no fault in the rule that a learner needs the leader's log, nor in the pipelining of writes to one key. The changed fault tests
and judges are as strict as before, with the same limits, timing, workloads and seeds.

It also ran throwaway probes on local clusters, beside PostgreSQL where there is an answer to compare.

| probe | result |
| --- | --- |
| 17,113 pgjdbc batches from 12 connections, through 16 kills and pauses of tablet servers, 183 splits, time-outs and leaps of the clock | All 16,838 that succeeded were whole, and their inserts had rising timestamps. The other 275 gave `40003`; those of inserts left a prefix. No insert met itself as a duplicate. |
| 500 random psycopg pipelines and query strings, a fifth of them with an error | One differed: `UPDATE` with too long a value is refused even if no row matches, which PostgreSQL's generic plan lets pass. |
| 3,735 refreshes of random panels on a 100% sample under churn, on one shard and on several | All equal. |
| Exact scans of every type's extreme values, and scans that were cancelled or failed midway | All equal, and no server failed. |

## What the third check found

**A move could still commit a write on a forgotten acknowledgement.** `cbee992` removes the old voter only once the new one has applied
its promotion. But the leader also took that figure from an inquiry, which a replica sends before it has joined.

1. The new voter acknowledges a write that the two other followers lack. From then on it hears nothing from the leader.
2. It goes back to a learner's disk, and joins without the leader.
3. It is killed and restarted, fetches the promotion from the others, and reports it in an inquiry.
4. The leader removes the old voter, and commits the write, which only it has.
5. The leader's disk is emptied. The new voter is vouched for, and the three go on without the write.

Steps 1 to 4 must fit within 600 ms of the leader's ticks. The hole was found on paper. A directed simulation then committed the write
and diverged at three of five timings. No random run has met it.

The fix is **by the checker**, in `41e3ce1`: a member stops counting as acknowledging when it sends an inquiry that announces a life. With that, none of the five
timings committed the write, and its test fails without it.

The rest was only read.

| commit | finding |
| --- | --- |
| `6d88041` | No fault. `locate` withholds a tablet until it has started, and the controllers' state machine refuses to remake one that has. A remake needs as many usable servers as there are to be replicas; with fewer, the tablet goes on waiting. The refactored test has the same faults, order and assertions as before. |
| `55cd500` | No fault. The short path needs exactly the segment's range and start, and the cached window is dropped before it. No reader of the frontiers needs equal neighbours to be joined. |
| `cbee992`, the numbers of lives | No new fault. |
| `273bf7b` | No lost write and no block. A blank replica has promised nothing, and its log, with its term and the lives that it witnessed, is kept. A first life that is forgotten and invited again can take the number 2, which is another way into the [second known remainder](one-lost-disk.md#two-holes-that-the-independent-check-found). |

## What the second check found

| break | how it showed | outcome |
| --- | --- | --- |
| A move could commit a write that only the leader had, after the new voter went back to an old disk. | On paper, then a directed test. | Fixed **by the checker** in `cbee992`; see [one-lost-disk.md](one-lost-disk.md#two-holes-that-the-independent-check-found), which also has what remains. The third check [found a further way](#what-the-third-check-found). |
| Two lives could share the number 1, so an old copy passed for current beside an emptied disk. | The same. | Fixed in the same commit. |
| `minitable_stale()` was false in an answer whose notice said 5,470 ms and stale. Tools that hide notices saw a fresh answer. | Probe, with a slow join on the gateway. The functions are filled in before that step. | Such a query is now refused with `72000`. `minitable_age_ms()` is still the age before the step, as the manual now says. |
| A tablet server never became healthy again. | Seed 106. It was paused while a tablet was made and truncated. A late append then made a blank replica, whose only contact had gone back to a disk without the tombstone. The controllers cannot delete a replica of no known table. | Fixed **by the checker** in `273bf7b`: such a replica is forgotten after 10 s, as a restart would forget it. |
| The Java client's manual named `erase(key)`, which `Table` lacked. | A compiler error. | Added **by the checker**. |
| While `cluster start` waits for nodes to catch up, for at most a minute, the death of any node makes it kill all that it launched, though they serve. | An earlier run of `workload` had no writes for 13 s after one kill. A failed failover was the wrong guess: a second run showed three servers dead. | `check` passed the first of those runs. Fixed later: it now [stops nothing](operating.md). |

### The review

- **Four voters.** With the absent fifth, MicroRaft's quorums for commits, reads and elections are all three of the four. Without it,
  two tests fail.
- **The bookmark.** No execution was found against it. A file that is missing, or another run's, only makes a replica wait. That covers
  new containers, and two that share `/dev/shm` and a path.
- **Read with no finding:** the client's window of requests, the sorted runs into RocksDB, the sample store's failed writes, cells on the
  heap and second table of changes, and the clock's leap.
- **Changed fault tests.** No limit, timing, workload or seed was loosened, but two assertions were. `OneLostDiskTest` covers more victims
  and instants than the test that it replaced, but no longer required a leader within 5 s and unaided. The replication simulation had
  begun to remove blank replicas by itself, which hid the very kind that seed 106 met. Both are as strict as before again, and pass.
- `ForgetfulDisksTest` once lost writes to their timeout on two cores. Its limits stand, but `bin/test` now runs nodes without the
  optimizing compiler on small machines. That is a change of the test's surroundings, and no fix of the product.

## What the first check found

It saw no lost write, wrong sample, falling watermark or understated age.

| break | how it showed | what became of it |
| --- | --- | --- |
| One emptied disk blocked a tablet for good, and its table's watermark with it. | Seed 3. A move had removed the old voter after the other had already died. | `3f765ef` shrank the window from 600 ms to one round trip. That was not enough: seed 1 met it again on `468d52b`. Moves now [pass through four voters](one-lost-disk.md). |
| One lost disk blocked a tablet that had been made while another of its servers was paused. | Seed 3 again, once in about 28 rounds. The paused server counted as restarted, and waited for the lost identity. | [Fixed](one-lost-disk.md#groups-younger-than-the-process). |
| A fold advanced by one microsecond a transaction while five or more generations overlapped. | Reading, then a probe: a fold of 400 µs took 27 ms with four and 10 s with five. | Fixed. `LargeFoldTest` has the case. |
| A statement that met a `TRUNCATE` from another gateway failed with `42P01`. | All of the first three runs. | Fixed **by the checker** in `3659f23`. |
| `SELECT pg_typeof(count(*)) FROM t` gave a row for each row of `t`. | Probe. | Fixed in `ebf26c6`. |
| `HAVING count(*) > (SELECT 1)` was answered from a sample. | Probe. | Refused. |
| Watermarks rose only within a table. | Reading. | They now also [rise across tables on one connection](watermarks-across-tables.md). Across connections they still do not. |
| Without controllers, a table that a gateway had not heard of gave `42P01`. | Probe. | It gives `57P03`. |
| A pinned block or `read_at` that reaches back over a `TRUNCATE` gets `72000`. | Probe. | Unchanged. |

One run, of seed 7, failed because the shell that had launched it exited, which ended the three nodes that were paused just then.

**One stall is unexplained.** Of two runs under libfaketime, seed 8 passed. In seed 22, before the first fault, new
replicas stopped fetching snapshots for ten minutes, and two writes reached the 5 minute `statement_timeout`. No answer
was wrong. The test's own process, which had the library loaded but a true date, hung as well, with a sample server
paused. That points at the library, and a paused sample server alone did not stall a move.

A later search for waits on the wall clock found none that work depends on. The servers' Java code has none. For the native ones, a
preloaded library logged every timed wait whose deadline was a date, in a local cluster that loaded 100,000 rows, ran 25 s of writes
and queries, and drained a server by six snapshots. There were three kinds: DuckDB's idle threads (0.5 s), a timer in RocksDB (1 and
10 s, taken to be its periodic statistics and log flush), and the JDK's idle pool threads (30 and 60 s). Idle threads are woken by new
work. The run had no write stall in RocksDB, and the stall was not reproduced, so libfaketime remains the suspect and no more.

## What was not checked

These were checked on an earlier commit, and not on `285adcf`:

| check | what |
| --- | --- |
| first | Dates that are an hour off, by libfaketime. `read_at` after 113 s at the default retention. A paused gateway during `ADD COLUMN`. |
| second | `demo`. Panels of extreme values. Random patterns. `minitable_stale()` in a slow query. A connection that reads a stuck table after a fresh one. |
| fourth, on `ae2a7b0` | Every probe in the tables of writes, reads and operations. Among them are batches and pipelines, ordered Java writes, panels and scans beside PostgreSQL, bounds, the hash's vectors, `force_tablet`, the rolling restart, cancelling, and TLS and users. |
| fifth, on `f978cb1` | The probes of counters, loads and queries. They cover functions in writes, kept plans, `COPY` and `import`, full disks, and drains that wait. |

No independent check has covered these. [guarantees.md](../docs/internals/testing.md) names the project's own tests.

- The very instants that `0aeaf27`, `907467a` and `6a90bc6` fix. The sixth check's probes aim at the first two, but were not run on `f978cb1`, so
  they are not known to catch those bugs. No probe reset a store under a snapshot, or forced a tablet with a planned child.
- Network partitions, other than paused processes, and power loss. `kill -9` keeps unsynced writes, so a missing fsync
  would pass here.
- The clock's leap, but for the review's probe above. The fourth check's tablet counted on by 0.8 s, but the date had passed that when the
  controllers came back, so no leap was needed. A late heartbeat was not staged either.
- Several machines, real containers, TLS under faults, the release archive, `import` of anything but plain CSV, the console's pages, BI tools, and forcing the controllers.
- Agreement with PostgreSQL beyond the probes, intervals' coverage, overload (`53000`), and corrupt disks.
- Several full disks at once, a full gateway, a controller with no room at all, and a start on a disk that is still full.
- Size and speed, and so the figures in the README and `docs/`. The record has 1,000 keys.
- A sample server that is short of memory. The record does not provoke that, so those paths were only read.
- A write of unknown outcome that no read shows may explain any later step that it could have caused, even twice. So on
  such a key one lost row could pass for that write's delete.
