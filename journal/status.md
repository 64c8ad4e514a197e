# Status

Each target, its latest figure, and the commit that it was measured on. † marks the second release, 50f0e81a, and ‡ the third, 363c5914: those have not been measured again. Apart from those under "Commits", all timings predate 0.5.0, and no speed work has been done since.

## Commits

[Three runs each](cost-of-atomic-commits.md), with the answers checked: batches and loads on af0475b8, and the rest on 22a24f17. No profile was taken of the misses.

| what | target | latest | met |
| --- | --- | --- | --- |
| single writes: a CPU-second; p99 | as 0.5.0's 2,700 to 3,590; 16 to 24 ms | 3,020 to 3,420; 17 to 19 ms | yes |
| age p99 beside 100 commits a second | within 10 ms of the calm one | 32 to 37 ms, against 26 to 29. For a sum with bounds, 90 to 117 against 80 to 87 | not with bounds |
| age p99 beside a commit of a million rows | 250 ms | 101 to 185 ms. [One earlier run](commits-and-the-frontier.md) of six had 261 | yes |
| a small commit without a sampled row; with one | 20; 70 ms | p50 14 to 16 and p99 25 to 28 ms; p50 48 and p99 50 to 55 ms | the first only at the median |
| `COPY`, against PostgreSQL | 0.5 | 0.42 to 0.79, without the drain | not in every run |
| batches of 1,000 scattered rows, against PostgreSQL | 0.15 | 0.14 to 0.29 if they replace rows, and 0.10 if they add to a counter | no |
| `by_key`; `import` | 0.5.0's 24,000 to 25,000; 46,000 to 50,000 rows a second | 20,000 to 29,000; 41,000 to 50,000 | `import`'s median is 14% lower |

## Reads

**The latest unseen set,** `seventh-corpus`, ran at half size on 723f1b40: [the manual](../docs/performance.md#dashboards) has it. Its very first run, on the code of 22d3cdf4, had 75 misses, an age p99 of 184 ms, a dashboard p99 of 209 ms and 9.6% refused.
`sixth-corpus` first ran at a quarter of the size on 8ddfd5cc: no miss, 111 ms, 223 ms and 6.2%. PostgreSQL later confirmed 32 of its 32 answers on 400,000 rows, and 22 of the seventh's on 200,000.

The rest is at full size, in [three runs each](dashboards-on-kept-results.md). "Fourth" is `bench/fourth-corpus` at 9f814c8f, by when the code had been tuned to it. "Fifth" is `fifth-corpus` at 03d3a524, also tuned to. In brackets is its first, unseen run, at e1e024f7.
Answers were not checked at this size. On 400,000 changing rows, PostgreSQL confirmed 31 of 31 of both `third-corpus` and `fifth-corpus` (90f0b00f).

| what | target | latest | met |
| --- | --- | --- | --- |
| 300 analysts: misses | none | fourth: none. Fifth: none (4 to 9) | not on unseen panels |
| age p99 on the largest sample | 150 ms | fourth: 131; 179; 155 ms. Fifth: 291 to 307 ms (1.4 to 3.2 s) | no |
| median age | 40 ms | fourth: 43; 38; 33 ms. Fifth: 35 to 37 ms (39 to 42) | in most runs |
| dashboard p99 | 250 ms | fourth: 393; 309; 183 ms. Fifth: 4.4 to 5.3 s (34 to 40) | no |
| panels refused as biased | 2% | fourth: 4.8 to 5.4%. Fifth: 9.4 to 11.2% (9.5 to 10.7) | no |
| 3,000 analysts | no miss, 500 ms | fourth: no miss, and 426; 268; 214 ms | on one tuned set |
| light panels beside heavy ones | 1.5 times the calm p99 | [1.2 times beside queries that are heavy on the CPU, and 2.4 on memory](serving-many-panels.md), in single runs on 10 million rows (07b575ca) | in part |
| CPU for a new panel, against the better peer | half | [1.07 times, and 0.58 for the shards alone](new-panels.md). 12 of 31 are over 1.5. One run of `third-corpus` on 10 million rows (5fcb4c79) | no |
| a plain scan | 3 ns a row | [1.6 to 2.3 ns for totals, and 5 to 7 by group](new-panels.md) (5fcb4c79) | for totals |
| CPU for a repeated panel: median; worst | 4; 100 ms | [3.3 to 3.8 ms for a light one](serving-many-panels.md); [over 8 s](the-slowest-panels.md) of wall time for a rolling distinct count on 10 million rows (d3ceea1f) | not shown; no |
| the first minute after a restart, failover or split | no miss, 1 s | [no miss, and 7.4 s](the-first-minute.md) after all nodes start, in one run on 10 million rows and 8 cores (22d3cdf4) | no |

## Failures

Single runs of `bench/failures` below full load. The first two rows are of 22d3cdf4, in a run that was stopped before hung disks and its check. The others are of ac50c222. [The manual](../docs/performance.md#when-one-node-fails) has the method.

| fault | target | latest | met |
| --- | --- | --- | --- |
| a tablet server stalls or dies | age 250 ms, writes 300 ms | stalled: 63 and 141 ms. Killed: 79 and 186 ms | below full load |
| any other fault of one node | no miss, age 1 s | no miss. A tablet server's lossy link gives 1.5 s, and the rest at most 0.94 s | no |
| every node restarts in turn | 1.2 times the calm age | 1.8 times for tablet servers, 4 to 6 for others | no |
| a zone is lost for ten minutes | no miss, age 1.5 s, no copies | for 15 s: age 179 ms, no copies | in part |
| three times the capacity for 40 s | 90% throughout, normal after 10 s | 74% at worst | no |
| both replicas paused for 30 s | fresh in 2 s | 0.9 s at 90,000 mutations behind; 6 s at 600,000 † | not shown |

## Writes

Three quiet runs of 22d3cdf4, with the rows checked. 8ddfd5cc ran between them: its single writes did 3,270 to 3,680 a CPU-second against 3,490 to 3,860, and its batches 105,000 to 127,000 a second against 95,000 to 116,000. [The profile](reads-waits-and-copies.md) is of 0b185939.

| what | target | latest |
| --- | --- | --- |
| CPU for a single mutation; at full size | 150; 190 µs | 259 to 286 µs with all roles counted, and 232 to 257 for the tablet servers at 0b185939; not run |
| single mutations a CPU-second, against Cassandra; PostgreSQL | 4; 2.5 times | 5.0, in one run on a crowded host; 1.7 to 1.9 |
| mutations a second from 32 clients, against PostgreSQL | 1 | 0.91 to 0.96 |
| batches of 100, a CPU-second | 1 | 0.68 to 0.87 |
| scattered upserts under `by_key`; with autocommit off | 1; 1 | 0.4 to 0.7 (0b185939) |
| throughput on 4 cores, against 1 | 3 times | 2 ‡ |
| write p99; with slow disk reads | 10; 25 ms | 16 to 19 ms; 10 to 37 † |

## Many machines, and estimates

| what | target | latest |
| --- | --- | --- |
| 400 million rows in 20 shards | no miss, age p99 250 ms, dashboard p99 500 | **missed, and worse than before.** [One run](twenty-shards.md) with G1, answers unchecked: 5 of 3,000 missed, and an age p99 of 5 to 10 s. With ZGC, on other machines, 22c18646 had no miss and 680 ms. The collector is the likely cause, and the first thing to test |
| 1,000 servers and 20,000 tablets | no miss, age p99 250 ms | **no miss, but the ages miss.** [One run of 175 s](a-thousand-servers.md) (a3761f88): age p99 2.3 s when calm, about 1 s under faults, and 4.2 s at a zone's return. Write p50 1.3 s. `check` passed. Simulated with 60,000 tablets, the controllers' loop is [36% busy](../docs/scale.md#simulated), where the target is 25% |
| intervals | hold 93% of the time | 96.5% in the gate (ecea034e), and [the design notes](../docs/internals/intervals.md) have each case. By site they hold 94.5% or more over six laws together, and 91.7% in the worst single one |
| useful answers; far off, under `auto` | 35; 1 | **29.2; 0.3** of 100 questions on a million pages, over six draws (ecea034e). 0.5.0 has 29.3; 1.3. `best` is not built |
| dashboards at `auto` | those for reads | **missed.** [59% refused, 145 misses and a dashboard p99 of 65 s](automatic-rate.md), in one run of the fifth set on 10 million rows (ebc373cb). Joins' look-ups wait for the source, which has no test |

## Open

The [README](../README.md#known-issues) lists the open bugs, and [a review](promises-and-tests-since-0.5.md) the promises and tests that are weaker than 0.5.0's.

**Losses and wrong answers.** Nothing shows that the first two have no fix left to try, so they come before speed work.

- A reload that goes row by row, as before `finish_upgrade`, can give its rows a `_commit_ts` below watermarks that lacked them.
- At a fixed rate, 14% of biased picks among near ties are answered, and 2.1% of the distinct counts that are shown bare at 1% are off twofold.
- Limits of the design, each with its argument: [restored former servers](bugs/former-servers-serve-an-idle-client.md) and a client that missed the moves, [clocks that all stand still](bugs/clocks-that-all-stand-still.md), and a [commit's lost home](lost-homes.md) that no node notices.

**Commits.**

- After a force, an aborted commit can be listed as a loss. By reading, `DroppedParts.wasForced` and `mayHaveDecision` are the suspects.
- A commit's keys must fit `tablet.lock_bytes`, which is less than the spool holds. A larger block is refused, and a larger lone statement goes row by row. Locks on disk would mend that.
- Exact reads wait for a large commit's drain, about 7 s for a million rows. So do reads of a table that was just reloaded. More than 64 MB of sampled changes for one sample server hold the watermark, for a time that was not measured.
- A single write costs its tablet 12 µs beside 256 parts and 99 µs beside 2,048, against 2 µs with none. A constant's write only polls for a locked key, and took up to 14 s beside rivals. A Java client of 0.5 can starve there.
- `merge_tablet` waits for as long as large loads follow each other. A query string still commits early at DDL and at `UPDATE … RETURNING`.
- Not traced: one `40001` of a `REPEATABLE READ` block without a fault, nine `26000`s of psycopg's batches after timeouts, and NULL bounds beside small commits during a warm-up.
- No independent tester has tried commits with old or empty disks, forces, or outages longer than the deadline on real processes. The simulator has. Nobody else has checked 4c3a15ef, a24bfe0a, 52330c41 or b20dd958.
- Many of the new tests were not seen to fail without their code. Planted bugs cover the protocol's rules.

**Not begun:** the benchmarks of twenty shards and of 1,000 servers on one machine, judging by cell, `best`, and tails that outlive leaders and merges (a sum under `auto` still waits after one). The trap limits of `tablet.options` still cost a tenth of a write's CPU.

**Known issues without a `@KnownBug` test:** most needless refusals under `auto`, a swept `DELETE` that stops halfway, a schedule's forgotten backups, the waits for the controllers other than a fence's, a starved client of 0.5, a needless listed loss, the two untraced seeds under "Checks", an alteration after a rolled-back write, and `salvage`'s repeated rows.

**Limits in the manual that stand in for a fix:** fences without controllers, a large `DELETE` that stops halfway, the servers' quorum, a lossy link's delays, undated answers under `auto` and those too large to judge, and a death and a restart without controllers.

**Leads, by reading:** a recall does not carry over `columns_added_version`, which `RivalColumns` and `ColumnPlaces` read. A large reader that lets go of its pins may starve. A correlated `IN` of several columns looks quadratic.
Old nodes that are silent for 3 s count as stopped, so a paused cluster of 0.4 can have its version raised. A constant that only DuckDB computes narrows no keys inside `OR`. Many aggregates with `FILTER` still cost their square on the source.

**Checks.**

- The simulator ran 4,228 seeds with commits, where 10,000 are wanted, and many repeat a number on another commit. Of [1,989 on the final code](simulating-commits.md), three failed, and none of those has a fix or a test yet. Seed 2000059 lists a loss that never was, after a force. In 3000924 a sample is set aside needlessly, and in 3001520 commits do not resume within 50 s. The last two are not traced.
- [An independent tester](checking-commits.md) (a model) found no partial commit in 58 faults, 5,806 transfers and 378 loads and reloads, the last of them on a24bfe0a.
- On a24bfe0a the roll from 0.5.0, back and forward again passed with 5,283 writes, and the demo ran. Dashboards ran for a cold minute on 500,000 rows, with no miss and 33 of 33 answers right, but not beside a stream of commits. Their refusals rose from 13.7% to 15.0%.
- The scripts of earlier releases' bugs have not been run again, and no unseen set of panels has run on this code.
- `.ci/run` has not passed in one piece on this code. Its modules ran on 4b9d1581, and acceptance by itself on the same product code. The ten cases that failed, one in `lab` and nine through [the checker](bugs/checker-took-any-distinct-overcount.md), pass since their tests were mended.
- The review of tests ends at dc995c93, and does not name `released-numbers.txt`, `LocalTables` or `EngineTest`. `EstimateCheck` accepts more NULLs than it did, as the manual now does. Its first form was reviewed, but not the two corrections that followed.
- The README has 1,559 words where 900 are wanted, and the users' pages 26,964 where 26,000 are.

Dashboards:

- **Slower than e1e024f7:** the shards' CPU for a new distinct count of uuids or dense ids (1.5 to 2.4 times). An age of an unbounded input is scanned at each repeat.
- **Slower than de489e6b:** a new percentile of floats, which is partly won back, a repeat of a window on unordered times (about 1.5 times), and an exact sum of quotients under a new filter (5 times).
- These still scan at each repeat: a side whose every row changes, and later rounds with new bounds. Windows over rows, correlated rolling distinct counts and most joins of two samples fetch every row.
- Still dear on the gateway: top lists by two keys or by a mean, two levels of aggregates over a nearly unique key, and distinct counts of 100 million values. A repeated statement is still parsed and bound.
- Once, after a restart, the 1% sample was not ready and 120 panels were missed. That was not investigated.
- A dead server's shards are cold on their other replicas. Thin groups are now refused from picked rows, with a chance under 1e-11 of refusing wrongly.
- A sample server's caches are bounded by their settings, but are outside the memory account. So are the keys of a join's look-ups.
- `ExactDigits` still runs before planning, `Scalar.Raw` remains for what only DuckDB runs, and some array functions and casts have two Java bodies.
- Four unseen sets of panels have been run. None met every target on its first run.

Estimates:

- Under `auto`, each column's headline must meet `max_error` on the largest sample, but not every figure. It refuses far more than 0.4.0, and a repeated panel takes [3.4 times as long](cost-of-the-fixes.md#after-the-fourth-release).
- While samples are stuck, a read of the source under `auto` has no watermark, so another connection's later read of a sample can be older.
- A percentile of rows across sites has no bounds, so `auto` takes none from a sample. Sums with heavy tails do not use the source's tails in their estimates.
- A backfill or an audit by small or scattered sites reads the whole table. Samples by site have not run above 3 million pages, and cost batches about 9% of their throughput. The checker covers their rows, not their estimates.
- A new leader scans its tablet again for a column's limits, and a query waits at most 15 s for that. By extrapolation, a first window that ends at `max(ts)` is refused above 30 million rows a server.

The cluster:

- At 1,008 servers writes took seconds, which was not traced. The first return of a zone still has code compiled again.
- At 1,000 simulated servers the tick stays at 50 ms. Applying `CREATE`, `TRUNCATE` and `DROP` is one task for a whole table, and small tables that are made on an empty cluster spread over all teams.
- 5,698 of 5,700 new seeds passed at c338605c, where 20,000 are wanted. In two, [writes took over 5 s to resume](bugs/slow-way-round-a-cut-from-all-servers.md), which has been mended since. 40 real servers with 20,000 tablets and one sample went through a zone's pause and a controller's death with no miss, and ages of up to 9.4 s.

[Upgrades](rolling-upgrades.md), [backups](backups-as-jobs.md) and [settings](live-settings.md):

- `finish_upgrade` has no test under faults, though an independent tester (a model) has tried that. `RollingUpgradeTest` upgrades the load's own gateway beforehand, since a restart ends its sessions.
- Backups have not run above 2 million rows. In one run a full one took 1.8 s where it took 1.3, and a restore 14 to 15 s where it took 13.
- Several changes of admission and priority have no test, and the tests of upgrades were not seen to fail without their code.

Loaders: a block takes no `ALTER TABLE` but a lone `ADD COLUMN`. [`bench/features`](../docs/performance.md#the-other-features) has run again, and its worst gaps are not mended: small exact sums, small imports and scattered batches. Exact scans are two to three times as slow as [in the first release](earlier-figures.md#the-other-features), on another machine.

An independent tester (a model) followed the procedures for zones, forces, disks and certificates on 17e5ce17. Still missing from them are the new `--join` after a force of the controllers onto new addresses, and that `salvage` prints a shard's row once for each kind of sample.
