# Status

Each target, its latest figure, and the commit that it was measured on. † marks a figure from before 0.5.0, which has not been measured again.

## Dashboards

The first four rows are of 400 million rows on twenty uneven machines, with [one run each](where-the-time-goes.md) on 4d8a2dd0, and panels that the code has been tuned to.
PostgreSQL confirmed 125 answers of the 0.01% sample. The larger samples were not checked.

| what | target | latest | met |
| --- | --- | --- | --- |
| 300 analysts: misses; age p99; dashboard p99 | none; 150; 500 ms | none; 383 ms; 2.1 s, where d74b7a4f gave 573 ms; 3.1 s on the same machines. Later, 301 ms; 1.07 s | only the misses |
| a sample server dies, and a rate is added | none; 250 ms; 1 s | none; 561 ms; 1.5 s | only the misses |
| 3,000 analysts | the same | none; 967 ms; **30 s.** Calmer machines gave 586 ms; 6.1 s on c3f01f4a | only the misses |
| the first minute: misses; dashboard p99 | none; 1 s | none; 13 s, from 22 | only the misses |
| 20 small shards whose servers pause: age p99 | 500 ms | [309 to 618 ms](rounds-and-wake-ups.md), with no miss (de2cf541's changes to rounds, without offers) | not in every run |
| two real shards, unseen panels | none; 100; 250 ms | [none; 173; 502 ms](unseen-panels.md), with 0.8% refused and 64 answers confirmed (d74b7a4f). Not run since | only the misses |
| the slowest kind: new; repeated | 1 s; 100 ms | [Six more kinds are mended](rolling-distinct-counts.md). A new top list of 800,000 groups takes 2 to 3 s on crowded cores | no |
| a new count of 100 million values | 1 s | 3.5 to 3.9 s (4d8a2dd0) | no |
| CPU for a new panel, against the better peer | half | 0.94 times, with 12 of 34 panels over 1.5, on crowded cores | no |
| fresh after 600,000 mutations behind | 2 s | [1.5 to 1.7 s on 32 cores](refilling.md) (058509ab), and 2.2 s on 14 | on 32 cores |

## The source

| what | target | latest | met |
| --- | --- | --- | --- |
| 1,008 servers: misses; age p50; p99 | none; 100; 250 ms | [**28% missed, and the watermark stood still for 36 s.**](source-on-machines.md) At best 557; 2,671 ms (8a7d86e7). The history could not be checked | no |
| their writes: p50; p99 | 20; 100 ms | 84; 672 ms at best. 0.4.0 had 1.3; 8.7 s | no |
| 72 servers on machines: age; writes | the same | 85; 177 ms. 26; 260 ms (a017dcf4 with the mend of late leaders), checked | the ages |
| worst age while one server dies; pauses | 250 ms | [233 to 303; 264 to 372](elections-that-do-not-pay.md), where 0.5.0 gave 213 to 782; 186 to 294 (6e571664) | no |
| while one is starved; stutters; syncs slowly; loses packets | 250 ms | 186 to 286; 134 to 233; 154 to 217; 204 to 329 | the middle two |
| while all are starved | no election | 729 to 753 ms, with 21, 0 and 4 elections | no |
| a zone's return; a rolling restart | 1.5; 1 s | 305 to 432 ms; 622 to 1,228 ms | the first, on one machine and on 72 servers |
| three times the capacity | 90% | [88%](bursts.md), in one run | no |
| tablet servers' CPU for a mutation, on three; on six | 100; 130 µs | [188 to 196](after-the-turns.md) (a3f77525), where d74b7a4f took 176 to 189; 265 to 274 (8805d2d4) | no |
| against PostgreSQL: a CPU-second; waiting clients; batches | 4; 1; 1 | 1.7 to 1.9; 0.9; 0.4 † | not shown |
| a Java client's CPU with 1,008 peers | 45 µs | 72 to 80 (b8e92750) | no |

## Estimates

| what | target | latest | met |
| --- | --- | --- | --- |
| `best`: useful; far off | 60; 3 | 60.0; 1.3 over six draws. [71; 0 on three million pages, and 87; 0 on new and easier questions](unseen-questions-and-superset.md), in one draw each (d74b7a4f) | yes |
| `auto`: useful; far off | 35; 1 | 31.5; 0.3. On the new questions, 56; 0 | only on the new ones |
| shown figures that miss their limit; intervals that hold | 2.5%; 93% | under 0.5%; 96.5% | yes |
| a repeated sum under `auto`, against a fixed rate | 2 times | [2.3](one-path-for-a-panel.md), on crowded cores (2f3403df) | no |
| Superset's nine estimates draw: without a filter; with one of 0.5% | 9; 9 | 9; 6 | no |
| dashboards under `best` | those above | Not timed on two real shards. Lists, extremes and biased picks alone are 9 to 17% of the panels. On a million rows, the dashboard p99 was 1.5 to 2.9 s | no |

## Commits

[One run](after-the-turns.md) on a3f77525, beside other load, with the answers checked. [The first and last rows](cost-of-atomic-commits.md) are of 22a24f17 and af0475b8.

| what | target | latest | met |
| --- | --- | --- | --- |
| single writes: a CPU-second; p99 | as 0.5.0's 2,700 to 3,590; 16 to 24 ms | 3,020 to 3,420; 17 to 19 ms | yes |
| age p99 beside 100 commits a second | within 10 ms of the calm one | 32 to 36 ms, against 25. For a sum with bounds, 88 to 104 against 43 | no |
| age p99 beside a commit of a million rows | 250 ms | 80 to 141 ms | yes |
| a small commit without a sampled row; with one | 20; 70 ms | p50 19 and p99 34 ms, or 8 and 16 when warm; 50 and 57 ms | the first only when warm |
| `COPY`; batches of 1,000 scattered rows, against PostgreSQL | 0.5; 0.15 | 0.44 to 0.49; 0.11 to 0.21 | no |
| `by_key`; `import` | 0.5.0's 24,000 to 25,000; 46,000 to 50,000 rows a second | 20,000 to 29,000; 41,000 to 50,000. The later run's `by_key` had half that rate, as did PostgreSQL beside it | not shown |

## Open

The [README](../README.md#known-issues) and [the manual](../docs/known-issues.md) list the open bugs. Three reviews list the promises and tests that are weaker: [than 0.5.0's](promises-and-tests-since-0.5.md), [through the speed work](promises-and-tests-beside-the-speed-work.md), and [since then](promises-and-tests-beside-offers-and-histories.md).

**Losses and wrong answers.**

- **Forcing a tablet of a history can leave part of a time, which is still scaled.** No fix has been tried, and it has no test.
- Before `finish_upgrade`, a reload can give its rows a `_commit_ts` below watermarks that lacked them, as in 0.5. [Two attempts failed](locks-on-disk.md).
- Memory that goes bad after it was [digested](digests.md) can stay in a kept result with no limit of time.
- Limits of the design, each with its argument: [biased picks among near ties](near-ties.md), [restored former servers](bugs/former-servers-serve-an-idle-client.md), [clocks that all stand still](bugs/clocks-that-all-stand-still.md), and a [commit's lost home](lost-homes.md) that no node notices.

**A broken promise, found by reading:** a Java client of 0.5 is refused by an altered table with an unsampled column, since it hashes the new flag into the columns' mark. `describeTable` could clear the flag for it.

**Next, for the main job.**

1. An overloaded team of tablet servers goes on taking writes while its ticks wait, and so stops the watermark. [The journal](source-on-machines.md#the-third-answer-8a7d86e7-one-bad-machine-stops-the-watermark) has three things to try.
2. A shard's work for a repeated panel has doubled, to 13 ms. Digests are the suspect. [The rest](where-the-time-goes.md#what-stands-in-the-way) follows.
3. Under `best`, 20 million rows on overloaded cores had 88% of their panels refused, mostly for a scan of outliers that had not ended after four minutes. It is not traced.
4. An unsampled dimension is read again for each new filter, which takes 150 to 600 ms.

**Worse than before, or not traced.**

- A paused tablet server costs about 80 ms more than on 0.5.0, and the slowest write at a zone's loss takes 1.1 to 1.3 s, for 0.6 to 1.1.
- In the benchmark of catching up, the median write takes 12.5 ms, where it took 4.5 before sockets were read in turns. Only a caller's first 32 peers give it prompt point reads.
- The exchange's new limit of 8 million values has not been compared with another. No real cluster has used the relays of tails.
- `IdleResultsTest` ran out of its 3 s once, at a load average of over 100. `PromisesTest` failed once when four nodes got a `SIGTERM` that the test does not send.

**Features.** No independent user has tried histories, unsampled columns or the applications' statements.

- [Histories](table-history.md): copying a time raised the live age p99 from 24 ms to 44 to 62, and the lower default pace since then has not been timed. Figures over several times have no bounds, and a join of two times runs on the gateway.
- [Unsampled columns](unsampled-columns.md): exact counts of 60 kB rows take 11 times as long as those of narrow ones.
- [Applications](ordinary-applications.md): a block cannot use a table that it has altered, or add a key to one with rows. No fault test covers either statement. Four pgbench clients at scale 1 fail 65% of their transactions with `40001`.
- The Java engine on tablets is not begun.

**Commits.**

- Exact reads wait for a large commit's drain, and time out behind one of many millions of rows. More than 64 MB of sampled changes for one sample server hold the watermark, for a time that was not measured.
- A constant's write only polls for a locked key, and took up to 14 s beside rivals.
- `merge_tablet` waits for as long as large loads follow each other. A query string still commits early at DDL and at `UPDATE … RETURNING`.
- Not traced: one `40001` of a `REPEATABLE READ` block without a fault, nine `26000`s of psycopg's batches after timeouts, and NULL bounds beside small commits during a warm-up.
- No independent tester has tried commits with old or empty disks, forces, or outages longer than the deadline on real processes. The simulator has. Nobody else has checked 4c3a15ef, a24bfe0a, 52330c41 or b20dd958.

**Known issues without a `@KnownBug` test:** a forced history, an overloaded team, a client of 0.5 beside an unsampled column, most needless refusals under `auto`, a swept `DELETE` that stops halfway, a schedule's forgotten backups, the waits for the controllers other than a fence's, a starved client of 0.5, and `salvage`'s repeated rows.

**Limits in the manual that stand in for a fix:** fences without controllers, a large `DELETE` that stops halfway, the servers' quorum, a lossy link's delays, undated answers under `auto` and those too large to judge, and a death and a restart without controllers.

**Leads, by reading:** a recall does not carry over `columns_added_version`, which `RivalColumns` and `ColumnPlaces` read. A large reader that lets go of its pins may starve. A correlated `IN` of several columns looks quadratic.
Old nodes that are silent for 3 s count as stopped, so a paused cluster of 0.4 can have its version raised. A constant that only DuckDB computes narrows no keys inside `OR`. Many aggregates with `FILTER` still cost their square on the source.

**Checks.**

- `.ci/run` on a clean clone of cc83de27 passed every other module and 101 of 143 acceptance classes, with no failure. It was stopped after 44 minutes, so **it is over its 40,** and may take 55. On 87a25d4f, 139 classes passed. `TableHistoryTest`, `SmallHeapTest`, `FearedFailuresTest` and `StorageFaultsTest` finished in neither run. Later commits change only Markdown.
- About 970 simulator seeds ran on various commits since d74b7a4f, and none on the last, where 10,000 are wanted. One failed, and [is mended](bugs/commit-answered-by-a-floor.md).
- No independent tester has tried offers, digests, late leaders, turns, the exchange or `best` under faults. [One](checking-commits.md) (a model) tried commits, on a24bfe0a.
- The roll from 0.5.0, back and forward again kept all of 7,634 writes on cc83de27. The scripts of earlier releases' bugs have not been run again. Many new tests were not seen to fail, and most gains were not timed apart.
- The latest review found the simulator's check of rows without their unsampled value wider than needed, and no test of seven new gates while they are closed.
- No review covers the tests that changed between dc995c93 and 255f98a1, or 83eaad52, df8bdf3f and 86f92c95.
- The source has 279,000 lines, from 245,000 at 0.5.0.

**Smaller leads, from before 0.5.0.** They have not been checked against the new read path.

- New distinct counts of uuids or dense ids, new percentiles of floats, windows on unordered times and exact sums of quotients were 1.5 to 5 times as slow as at e1e024f7 or de489e6b.
- A side whose every row changes, and later rounds with new bounds, scan at each repeat. A repeated statement is parsed and bound again.
- Once, after a restart, the 1% sample was not ready and 120 panels were missed.
- A sample server's caches are bounded by their settings, but are outside the memory account. So are the keys of a join's look-ups.
- While samples are stuck, a read of the source under `auto` has no watermark, so another connection's later read of a sample can be older.
- A percentile of rows across sites has no bounds. A backfill or an audit by small or scattered sites reads the whole table. Samples by site have not run above 3 million pages, and the checker covers their rows, not their estimates.
- At 1,000 simulated servers the controllers' loop is [36% busy](../docs/scale.md#simulated). Applying `CREATE`, `TRUNCATE` and `DROP` is one task for a whole table.
- `finish_upgrade` has no test under faults, and backups have not run above 2 million rows. Several changes of admission and priority have no test.
- [`bench/features`](../docs/performance.md#the-other-features)'s worst gaps are small exact sums, small imports and scattered batches. The procedure for a force of the controllers onto new addresses lacks the new `--join`.
