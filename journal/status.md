# Status

Each target, its latest figure, and the commit that it was measured on. † marks the second release, 50f0e81a, and ‡ the third, 363c5914: those have not been measured again. All timings predate the fixes since 0.4.0.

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
| intervals | hold 93% of the time | [the design notes](../docs/internals/intervals.md) have each case. By site they hold 94.5% or more over six laws together, and 91.7% in the worst single one |
| useful answers; far off | two thirds; a tenth | **missed:** 27 of [100 questions](a-hundred-questions.md) are useful on a million pages, where the rule of 0.4.0 gave 54. On 3 million pages 4c5c3a65 had 69 and 2, which has not been run again |
| dashboards at `auto` | those for reads | **missed.** [59% refused, 145 misses and a dashboard p99 of 65 s](automatic-rate.md), in one run of the fifth set on 10 million rows (ebc373cb). Joins' look-ups wait for the source, which has no test |

## Open

The [README](../README.md#known-issues) lists the open bugs. Each independent tester (a model) of the latest code found new ones, so there are surely more, above all in a buffered commit that stops halfway. These have no `@KnownBug` test:

- In a buffered commit: rows that are lost ahead of their copies, a total after `SELECT` and `DELETE`, and a checkpoint in its rows' own table.
- Under `auto`: a `NaN` in a divisor or exponent, a top list by a running total, and most needless refusals.
- A collated view's whole row, a saved catalog name, a `ROLLUP` with one key in two spellings, and [four small differences](bugs/spelling-of-keys-and-saved-collations.md#other-leads).
- Most gaps before `finish_upgrade`, and those of 0.4's views and Java clients.
- A schedule's backups that restored controllers have forgotten, a large statement's trials that miss a recent split, the two waits for the controllers, an alteration after a rolled-back write, and `salvage`'s repeated rows.

No fix was tried for the second and third groups, nor for the forgotten backups.

**Worse than 0.4.0:** a checkpoint can land before its block's deletes, and a few copies after their sources' new rows, [where a write may be a copy](bugs/checkpoint-overtook-its-block.md). A reload's rows show earlier timestamps until it ends.
Reloads, blocks that move rows one by one, and repeats under `auto` take [2.5 to 3.3 times as long](cost-of-the-fixes.md#after-the-fourth-release). [A review](promises-and-tests-since-0.4.md) lists the weaker promises and tests.
Since that review, the manual has also come to ask for a checkpoint's own table, and to admit that a death and a restart block a tablet while the controllers are down. Neither was shown to have no fix.

**Right answers that are now refused:** under `auto`, [counts by a stored array's elements](bugs/unsampled-row-repeats-an-element.md), a limit by key that cuts, `max(day) OVER ()` even with a floor, and sums of a logarithm of a column with a `NaN` anywhere. Those read the source if they can. A subquery that `ROLLUP` spells differently, and `CREATE TABLE AS` with `COLLATE`, are refused. At a fixed rate, of 100 totals across sites, 51 are answered where 94 were, while those over 50% off fell from 29 to 10. `import` asks about more valid files.

**Limits in the manual that stand in for a fix,** and so are open: fences without controllers, restored former servers, a large `DELETE` that stops halfway, the servers' quorum, a lossy link's delays, undated answers under `auto` and those too large to judge, a death and a restart without controllers, and a checkpoint's own table.
For paused clocks, a falling watermark and the exceptions of `read_at` and `'mark'`, the review found no proof that a fix is impossible, or did not look for one.

**Leads, by reading:** a recall does not carry over `columns_added_version`, which `RivalColumns` and `ColumnPlaces` read. A large reader that lets go of its pins may starve. A correlated `IN` of several columns looks quadratic.
A backup's check of silent servers' disks needs `finish_upgrade`.

**No independent tester (a model) has tried** 24b6f5b8 and its parent, c7a45753, 113d1c36, 321117d8, 6a275f6d, 9427d61d, a07f3af3, 626d4fd2, fada5e1f, 240ab48b, 1b3f475a, 6a0232ec, 5e440a57 or abc0e330, nor columns' marks beside nodes of 0.4. The gate of 113d1c36 has no test.
Nobody else has checked the changed cases of `HalfwayCommitsTest`, or the last changes to `LocalTables` and `ForgottenRestoreTest`. The review covers `SpoolsTest`, `PlantedBug`, `BackupRunsTest`, `FearedFailuresTest`, `BiasTest`, `Analyst` and `EndlessSourcesTest` only by a general verdict.
The new tests of these were not seen to fail without their fixes: 6a823edc, 743ce882, de2104eb, 861b2b44, fccbbd31, 3470aace, 1fcc2e9d, fada5e1f and d52233ea, and most of those of 3ec4cb08, 856e6362 and 31ca0ec0. It is not known for 96db3320, 6a0232ec, 4b5a2a4a and abc0e330.

**Checks.**

- `.ci/run` passed on c7a45753. On 113d1c36 [one test failed](bugs/query-filled-its-own-server.md). It passed once on 24b6f5b8, the final code, with 7,317 tests and none skipped.
- On 113d1c36, the demo, the README's example and the release archive worked from a fresh clone. A checked `workload` passed through three kills and a pause, and PostgreSQL confirmed 22 of 22 answers of `seventh-corpus` on 200,000 rows.
- The simulator passed 5,000 of 5,000 new seeds on 5e3664ae, and 300 of 300 on 2c7a1626. Of the 10,000 that are wanted, the rest were not run, nor any on the final code beyond those of CI. The seeded tests were not run on new seeds there.
- Of 197 scripts of earlier bugs, 178 passed: 112 on 24b6f5b8, and 66 on 113d1c36 or a61e6c1d. 17 were not run. The roll from 0.4.0, back and forward again passed on 24b6f5b8, with 6,693 writes. Tails' rows of infinite size add no field, and have no gate. Two stop in their set-up: `tour-of-forgotten-history` was given no argument, and the force of `known-a1-b2-old-replicas-answer-after-a-force` is refused.
  Three of the 178 also failed once on a crowded machine: one in its set-up, one at a time limit, and `old-restore-job-drops-the-live-table` in a read whose result was not logged. Its next read had every row.

Dashboards:

- **Slower than e1e024f7:** the shards' CPU for a new distinct count of uuids or dense ids (1.5 to 2.4 times). An age of an unbounded input is scanned at each repeat.
- **Slower than de489e6b:** a new percentile of floats, which is partly won back, a repeat of a window on unordered times (about 1.5 times), and an exact sum of quotients under a new filter (5 times).
- These still scan at each repeat: a side whose every row changes, and later rounds with new bounds. Windows over rows, correlated rolling distinct counts and most joins of two samples fetch every row.
- Still dear on the gateway: top lists by two keys or by a mean, two levels of aggregates over a nearly unique key, and distinct counts of 100 million values. A repeated statement is still parsed and bound.
- Once, after a restart, the 1% sample was not ready and 120 panels were missed. That was not investigated.
- A dead server's shards are cold on their other replicas. Thin groups are now refused from picked rows, with a chance under 1e-11 of refusing wrongly.
- A sample server's caches are bounded by their settings, but are outside the memory account. So are the keys of a join's look-ups.
- `ExactDigits` still runs before planning, `Scalar.Raw` remains for what only DuckDB runs, and some array functions and casts have two Java bodies. `sql.estimate` has about 14,000 lines.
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
- A tablet that refuses writes for 30 s can leave a statement half written.
- 5,698 of 5,700 new seeds passed at c338605c, where 20,000 are wanted. In two, [writes took over 5 s to resume](bugs/slow-way-round-a-cut-from-all-servers.md), which has been mended since. 40 real servers with 20,000 tablets and one sample went through a zone's pause and a controller's death with no miss, and ages of up to 9.4 s.

[Upgrades](rolling-upgrades.md), [backups](backups-as-jobs.md) and [settings](live-settings.md):

- `finish_upgrade` has no test under faults, though an independent tester (a model) has tried that. `RollingUpgradeTest` upgrades the load's own gateway beforehand, since a restart ends its sessions.
- Backups have not run above 2 million rows. In one run a full one took 1.8 s where it took 1.3, and a restore 14 to 15 s where it took 13.
- Several changes of admission and priority have no test, and the tests of upgrades were not seen to fail without their code.

Loaders: a buffered block takes no `ALTER TABLE` but a lone `ADD COLUMN`. [`bench/features`](../docs/performance.md#the-other-features) has run again, and its worst gaps are not mended: small exact sums, small imports and scattered batches. Exact scans are two to three times as slow as [in the first release](earlier-figures.md#the-other-features), on another machine.

An independent tester (a model) followed the procedures for zones, forces, disks and certificates on 17e5ce17. Still missing from them are the new `--join` after a force of the controllers onto new addresses, and that `salvage` prints a shard's row once for each kind of sample.
