# Status

Each target, its latest figure, and the commit that it was measured on. † marks a figure from before 0.5.0, which has not been measured again.

## Dashboards

The first four rows are of 400 million rows on twenty machines, with [one run each](where-the-time-goes.md) on c3f01f4a, and panels that the code has been tuned to. That page has the limit, the phases and what stands in the way.
PostgreSQL confirmed 111 answers of the 0.01% sample, and exact queries 8 of the 1% sample. No unseen set of panels has run since 0.5.0.

| what | target | latest | met |
| --- | --- | --- | --- |
| 300 analysts: misses; age p99; dashboard p99 | none; 150; 500 ms | none; 317 ms; 1.0 s when warm. The second and third minutes had 885 ms and 5.2 s, which is worse than before | only the misses |
| a sample server dies | none; 250 ms; 1 s | none; 369 ms; 1.01 s. No rate was added | only the misses |
| 3,000 analysts | the same | none; 586 ms; 6.1 s | only the misses |
| the first minute: misses; dashboard p99 | none; 1 s | 1; 12 s | no |
| 20 small shards whose servers pause | none; 500 ms; 1 s | [none; 221, 418 and 532 ms; 487 to 725 ms](differences.md), on 8 servers (71eb5fd1) | but for one run's age |
| two real shards, unseen panels | none; 100; 250 ms | 75; 184; 209 ms † | not shown |
| the slowest kind: new; repeated | 1 s; 100 ms | [Of 18 kinds on 5 million rows](a-samples-own-groups.md), 14 meet the first and 8 the second. A new rolling distinct count takes 2 to 5 s | no |
| a new count of 100 million values | 1 s | not timed by itself. [`active_riders`](exchange.md) took at worst 1.2 s when warm, and 4.4 s in the first minute (c3f01f4a) | not shown |
| CPU for a new panel, against the better peer | half | [1.07 times](new-panels.md) † | not shown |
| fresh after 600,000 mutations behind | 2 s | [1.5 to 1.7 s on 32 cores](refilling.md) (058509ab), and 2.2 s on 14 | on 32 cores |

## The source

| what | target | latest | met |
| --- | --- | --- | --- |
| 1,000 servers: age p99; write p50 | 250; 20 ms | [2.3; 1.3 s](a-thousand-servers.md) † | not shown |
| worst age while one server is starved; stutters; syncs slowly; loses packets | 250 ms | [225 to 290; 372 to 634; 156 to 218; 147 to 260 ms](late-servers.md), in three runs each | for the disk |
| while all are starved | no election | **1.9 to 3.3 s, where it was 0.7 to 1.8.** The guard of db997233 has not been timed | no |
| a zone's return; a rolling restart | 1.5; 1 s | no sound figure | not shown |
| three times the capacity | 90% | 73% (700e8671) | no |
| tablet servers' CPU for a mutation, on three; on six | 100; 130 µs | [164 to 199; 265 to 274](reading-in-turns.md), where the old code took 225 to 251; 361 to 389 (8805d2d4) | no |
| against PostgreSQL: a CPU-second; waiting clients; batches | 4; 1; 1 | 1.7 to 1.9; 0.9; 0.4 † | not shown |
| a Java client's CPU with 1,008 peers | 45 µs | [56 to 79](scarce-packets.md) (00992adb). With scarce packets its p99 is 0.4 s, with no redirect | no |

## Estimates

| what | target | latest | met |
| --- | --- | --- | --- |
| `best`: useful; far off | 60; 3 | [60.0; 1.3](judging-by-cell.md) over six draws, on questions that it was tuned to. Three million pages have not run | on a million |
| `auto`: useful; far off | 35; 1 | 31.5; 0.3 | no |
| shown figures that miss their limit; intervals that hold | 2.5%; 93% | 0.1%; 96.5% | yes |
| a repeated sum under `auto`, against a fixed rate | 2 times | [2.3](one-path-for-a-panel.md), on crowded cores (2f3403df) | no |
| dashboards under `best` | 5% refused | 50 to 74% refused with up to a million sampled rows, and not timed. Superset itself has not run | no |

## Commits

[Three runs each](cost-of-atomic-commits.md), with the answers checked: batches and loads on af0475b8, and the rest on 22a24f17. No profile was taken of the misses, and none has been measured since the changes to the client and to the tablets' sockets.

| what | target | latest | met |
| --- | --- | --- | --- |
| single writes: a CPU-second; p99 | as 0.5.0's 2,700 to 3,590; 16 to 24 ms | 3,020 to 3,420; 17 to 19 ms | yes |
| age p99 beside 100 commits a second | within 10 ms of the calm one | 32 to 37 ms, against 26 to 29. For a sum with bounds, 90 to 117 against 80 to 87 | not with bounds |
| age p99 beside a commit of a million rows | 250 ms | 101 to 185 ms. [One earlier run](commits-and-the-frontier.md) of six had 261 | yes |
| a small commit without a sampled row; with one | 20; 70 ms | p50 14 to 16 and p99 25 to 28 ms; p50 48 and p99 50 to 55 ms | the first only at the median |
| `COPY`, against PostgreSQL | 0.5 | 0.42 to 0.79, without the drain | not in every run |
| batches of 1,000 scattered rows, against PostgreSQL | 0.15 | 0.14 to 0.29 if they replace rows, and 0.10 if they add to a counter | no |
| `by_key`; `import` | 0.5.0's 24,000 to 25,000; 46,000 to 50,000 rows a second | 20,000 to 29,000; 41,000 to 50,000 | `import`'s median is 14% lower |

## Open

The [README](../README.md#known-issues) lists the open bugs. Two reviews list the promises and tests that are weaker: [than 0.5.0's](promises-and-tests-since-0.5.md), and [through the speed work](promises-and-tests-beside-the-speed-work.md). The second's weaker tests have not been made as strict again.

**Losses and wrong answers.**

- A reload that goes row by row can give its rows a `_commit_ts` below watermarks that lacked them. That is left before `finish_upgrade`, and under `minitable.atomic = off` with more keys than can be locked.
- A gateway's kept result can carry the error of a wrong replica that was lost before anyone knew, for up to an hour. 0.5.0 dropped it with the replica.
- Limits of the design, each with its argument: [biased picks among near ties](near-ties.md), [restored former servers](bugs/former-servers-serve-an-idle-client.md), [clocks that all stand still](bugs/clocks-that-all-stand-still.md), and a [commit's lost home](lost-homes.md) that no node notices.

**Worse than before, or not traced.**

- One panel on twenty machines got no answer for 40 s.
- 120 atomic `COPY`s at once on cold servers fail with `53000`.
- Gateways stalled in their second and third minutes, probably on heap pages that the host had taken back. Sample servers and gateways now take their whole heap.
- Saturated cold clusters had a median age of 573 to 897 ms, where it was 305 to 598.
- [Since sockets are read in turns](reading-in-turns.md), loaded servers take about 4 ms longer for a write and 7 for a point read, and batches of 100 are 11 to 15% slower. In the benchmark of catching up the median write rose from 4.5 to 19 ms, perhaps since a write whose row must be loaded waits for a second turn.
- On one machine the exchange loses on distinct ids and on most repeats. The default of `gateway.exchange_values` has not been compared with none on many.

**Next, for speed.** The watermark's age and its read, sending, new panels and the first minute, [in that order](where-the-time-goes.md#what-stands-in-the-way). For the source, refusing a burst before it is sent. One log for a leader's tablets would save at most 8 to 16%. A round of tails asks every leader, which at 1,000 servers is about 14,000 calls a second for each gateway, by calculation. [The slow kinds that are left](a-samples-own-groups.md#what-is-left).

**Not begun:** history, unsampled columns, the other features for applications, and the Java engine on tablets.

**Commits.**

- A commit's keys must fit `tablet.lock_bytes`, which is less than the spool holds. A larger block is refused, and a larger lone statement goes row by row. Locks on disk would mend that.
- Exact reads wait for a large commit's drain, about 7 s for a million rows. So do reads of a table that was just reloaded. More than 64 MB of sampled changes for one sample server hold the watermark, for a time that was not measured.
- A constant's write only polls for a locked key, and took up to 14 s beside rivals.
- `merge_tablet` waits for as long as large loads follow each other. A query string still commits early at DDL and at `UPDATE … RETURNING`.
- Not traced: one `40001` of a `REPEATABLE READ` block without a fault, nine `26000`s of psycopg's batches after timeouts, and NULL bounds beside small commits during a warm-up.
- No independent tester has tried commits with old or empty disks, forces, or outages longer than the deadline on real processes. The simulator has. Nobody else has checked 4c3a15ef, a24bfe0a, 52330c41 or b20dd958.

**Known issues without a `@KnownBug` test:** a hundred `COPY`s at once, most needless refusals under `auto`, a swept `DELETE` that stops halfway, a schedule's forgotten backups, the waits for the controllers other than a fence's, a starved client of 0.5, an alteration after a rolled-back write, and `salvage`'s repeated rows.

**Limits in the manual that stand in for a fix:** fences without controllers, a large `DELETE` that stops halfway, the servers' quorum, a lossy link's delays, undated answers under `auto` and those too large to judge, and a death and a restart without controllers.

**Leads, by reading:** a recall does not carry over `columns_added_version`, which `RivalColumns` and `ColumnPlaces` read. A large reader that lets go of its pins may starve. A correlated `IN` of several columns looks quadratic.
Old nodes that are silent for 3 s count as stopped, so a paused cluster of 0.4 can have its version raised. A constant that only DuckDB computes narrows no keys inside `OR`. Many aggregates with `FILTER` still cost their square on the source.

**Checks.**

- `.ci/run` has not passed in one piece on this code. On 35a0ff55 it was stopped after 39 minutes and 105 of 139 acceptance classes, with one failure, which 86f92c95 mends. The other classes passed on c3f01f4a or on 86f92c95.
- Only 100 simulator seeds have run since the last change to replication, where 10,000 are wanted. The three that failed earlier are mended, one of them by having the simulated operator step in.
- Neither review of tests covers the commits between dc995c93 and 255f98a1, or names `LocalTables`, `EngineTest`, or the simulator's `Writers`, `Operator` and `Analyst`, which have lost lines. Nobody else has reviewed 83eaad52, df8bdf3f or 86f92c95.
- No independent tester has tried late leaders, turns, differences, the exchange or `best` under faults, and the simulator's load is too light to begin turns. [One](checking-commits.md) (a model) tried commits, on a24bfe0a.
- The roll from 0.5.0, back and forward again kept all of 7,881 writes on 86f92c95. The scripts of earlier releases' bugs have not been run again. Most gains were not timed apart.
- The README has about 1,550 words where 900 are wanted, and the users' pages about 27,000 where 26,000 are.

**Smaller leads, from before 0.5.0.** They have not been checked against the new read path.

- New distinct counts of uuids or dense ids, new percentiles of floats, windows on unordered times and exact sums of quotients were 1.5 to 5 times as slow as at e1e024f7 or de489e6b.
- A side whose every row changes, and later rounds with new bounds, scan at each repeat. A repeated statement is parsed and bound again.
- Once, after a restart, the 1% sample was not ready and 120 panels were missed.
- A sample server's caches are bounded by their settings, but are outside the memory account. So are the keys of a join's look-ups.
- While samples are stuck, a read of the source under `auto` has no watermark, so another connection's later read of a sample can be older.
- A percentile of rows across sites has no bounds. A backfill or an audit by small or scattered sites reads the whole table. Samples by site have not run above 3 million pages, and the checker covers their rows, not their estimates.
- At 1,000 simulated servers the tick stays at 50 ms, and the controllers' loop is [36% busy](../docs/scale.md#simulated). Applying `CREATE`, `TRUNCATE` and `DROP` is one task for a whole table.
- `finish_upgrade` has no test under faults, and backups have not run above 2 million rows. Several changes of admission and priority have no test.
- [`bench/features`](../docs/performance.md#the-other-features)'s worst gaps are small exact sums, small imports and scattered batches. The procedure for a force of the controllers onto new addresses lacks the new `--join`.
