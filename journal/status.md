# Status

Each target, its latest figure, and the commit that it was measured on. **All the tables are of 0.6.0 or before.** The locks of transactions, the caches' budget and DuckDB's fewer optimizers have since cost speed, as "Open" says. Most of the source's figures are from before [the limits on overload](overloaded-servers.md), whose cost without faults is not known. † marks a figure from before 0.5.0, which has not been measured again.

## Dashboards

The first four rows are of 400 million rows on twenty uneven machines, with [one run each](where-the-time-goes.md) on 4d8a2dd0, and panels that the code has been tuned to.
PostgreSQL confirmed 125 answers of the 0.01% sample. The larger samples were not checked.

| what | target | latest | met |
| --- | --- | --- | --- |
| 300 analysts: misses; age p99; dashboard p99 | none; 150; 500 ms | none; 383 ms; 2.1 s, where d74b7a4f gave 573 ms; 3.1 s on the same machines. Later, 301 ms; 1.07 s | only the misses |
| a sample server dies, and a rate is added | none; 250 ms; 1 s | none; 561 ms; 1.5 s | only the misses |
| 3,000 analysts | the same | none; 967 ms; **30 s.** Calmer machines gave 586 ms; 6.1 s on c3f01f4a | only the misses |
| the first minute: misses; dashboard p99 | none; 1 s | none; 13 s, from 22 | only the misses |
| 20 small shards whose servers pause, unseen panels | none; 500 ms; 1 s | [none; 244 to 253; 639 to 823 ms](unseen-panels.md#a-mobile-network) (33bde9ad, two runs) | yes |
| two real shards, unseen panels, with half the rows and cores | none; 100; 250 ms | [none; 285 to 330; 803 to 1,565 ms](unseen-panels.md#a-mobile-network), with 9% refused for 5%, and 21 to 28 s in the first minute (33bde9ad, two checked runs) | only the misses |
| 32 of those panels on a lighter load: age p99; dashboard p99 | | [98 to 111; 162 to 221 ms](three-releases.md) (559c96fa). **0.5.0 gave 100 to 109; 161 to 186, with less CPU.** The first release missed a fifth | no gain since 0.5.0 |
| a shard's work for a repeat | about 1 ms | [7.5 to 12 ms](cost-of-a-repeat.md), from 13 to 21, in one process (df543eef). No cluster has shown that gain | no |
| the slowest kind: new; repeated | 1 s; 100 ms | [Six more kinds are mended](rolling-distinct-counts.md). A new top list of 800,000 groups takes 2 to 3 s on crowded cores | no |
| a new count of 100 million values | 1 s | 3.5 to 3.9 s (4d8a2dd0) | no |
| CPU for a new panel, against the better peer | half | 0.94 times, with 12 of 34 panels over 1.5, on crowded cores | no |
| fresh after 600,000 mutations behind | 2 s | [1.5 to 1.7 s on 32 cores](refilling.md) (058509ab), and 2.2 s on 14 | on 32 cores |

## The source

| what | target | latest | met |
| --- | --- | --- | --- |
| 1,008 servers: misses; age p50; p99 | none; 100; 250 ms | [**28% missed, and the watermark stood still for 36 s.**](source-on-machines.md) At best 557; 2,671 ms (8a7d86e7). Not run since [the mend](overloaded-servers.md), as 72 servers did not predict the target | no |
| their writes: p50; p99 | 20; 100 ms | 84; 672 ms at best. 0.4.0 had 1.3; 8.7 s | no |
| 72 servers on calm machines: age; writes | the same | 85; 177 ms. 26; 260 ms (a017dcf4 with the mend of late leaders), checked | the ages |
| 72 servers with two starved machines: misses; age p99; with a zone away too | none; 500 ms | [none; 1.0 to 1.7 s; 6 s](source-on-machines.md#the-fourth-answer-no-panel-is-missed-and-no-target-is-predicted) (7e4ea043, 0243ac90), checked. The code before the mend missed 10% in one run of two | only the misses |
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
| dashboards under `best` | those above | [No miss, a dashboard p99 of 5 s against 1 s at a fixed rate, and 54% refused](tails-before-the-first-panel.md), on 4 million rows with merging tablets. One unchecked run | no |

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

The [README](../README.md#known-issues) and [the manual](../docs/known-issues.md) list the open bugs. [A review](promises-and-tests-of-0.6.md) lists all that is weaker in 0.6.0 than in 0.5.0.

**Losses and wrong answers.**

- Estimates: [the bias of groups without a sampled row, and a giant among JSON numbers](allowed-bounds.md). No fix was built. A percentile across sites at a fixed rate has only a notice.
- [A mean of sites' pages a day](bugs/pages-a-day-pass-unchecked.md) skips its check, and **has a fix left to try.** Seen once: at 10%, `(k = 1 AND x = 1) OR (k = 1 AND x = 2)` is not taken for a lookup, and counts 0 or 10 for one row.
- A sum of nothing but `-0` shows `0`. Times of a history that are taken while dates are wrong for over a minute stay mislabelled.
- Under `SERIALIZABLE`, [a gateway that stands still at one instant](bugs/rows-that-postgresql-would-lock.md) could let a write skew through. That is by reading.
- Limits of the design, each with its argument: [biased picks among near ties](near-ties.md), [restored former servers](bugs/former-servers-serve-an-idle-client.md), [clocks that all stand still](bugs/clocks-that-all-stand-still.md), a [commit's lost home](lost-homes.md) that no node notices, and [faulty memory](lifetimes.md).

**What the fixes of 0.7 have cost.**

- [Locks](transaction-locks.md#what-it-costs): blocks run at about half their rate, and four pgbench clients no longer fail. Single writes and small commits were a fifth slower in the one calm pair, and need a calm run.
- [DuckDB's allow-list](duckdb-allow-list.md): filtered joins and subqueries on the source take 2 to 3 times as long, and a top list for each group 12 times.
- The caches' budget: perhaps 8% of a sample server's CPU for a repeat, on crowded cores. [Admitting commits](admitting-commits.md) and the check of rights at the commit are not timed.
- A rename needs every tablet of its table. If a gateway is cut off together with tablet servers during a change of names, that change and its watermarks wait until it returns or is drained.

**Next, for the main job.**

1. The first minute after a start takes 13 to 28 s for a dashboard, mostly in distinct counts by group. Under `best` it takes 40 s.
2. Rows against their group's mean, and a join by `LIKE`, are slow at every repeat. Distinct counts by group make the rest of the unseen panels' p99.
3. Shards take 13 to 20% more CPU than 0.5.0's. A repeat still passes over all blocks. [The rest](where-the-time-goes.md#what-stands-in-the-way) follows.
4. A starved follower that becomes needed stops the watermark until it has caught up, with no bound. Writers then wait 24 s at p99.
5. An unsampled dimension is read again for each new filter, which takes 150 to 600 ms.

**Worse than before, or not traced.**

- A paused tablet server costs about 80 ms more than on 0.5.0, and the slowest write at a zone's loss takes 1.1 to 1.3 s, for 0.6 to 1.1.
- Saturated servers take fewer writes than they did, and point reads wait with them. Bulk loads on crowded cores have not been timed since.
- Writes through SQL had a p99 of 1 to 10 s in the two minutes after a start, on 0.5.0 too.
- A repeated trend of a history takes 23 to 32 ms, where it took 8 to 11 before each answer was checked against its times' counts.
- In the benchmark of catching up, the median write takes 12.5 ms, where it took 4.5 before sockets were read in turns.
- The exchange's limit of 8 million values has not been compared with another. No real cluster has used the relays of tails, or run long enough to renew a kept result.

**Transactions and commits.**

- [Blocks that lock in key order can deadlock](bugs/ordered-blocks-deadlock.md), and [very many large waiters](bugs/lockless-writes-wait-for-blocks.md) still starve the holder of memory. A `SERIALIZABLE` query of a sample, after a write, waits for open blocks.
- `ROLLBACK TO` keeps row locks. A write that goes row by row cannot be withdrawn from its wait. Two `UPDATE`s of keys in blocks often deadlock.
- A block cannot use a table that it has altered. A query string still commits early at DDL. A revoked writer's idle transaction keeps its locks.
- Under 100 clients that all pass the limit, a bystander's write took 12.7 s, and staged parts stayed for 15 s. Stored outcomes can fill a heap. [A drain can still wedge disks](bugs/drain-takes-the-last-room.md) that shrink meanwhile.
- Exact reads wait for a large commit's drain. `merge_tablet` waits for as long as large loads follow each other. After ten minutes of silence, a Java commit in doubt releases its keys.
- By reading, `Fences.unneeded` lifts no fence while any rename has yet to reach every gateway. Reloading a temporary table of over half the quota gives `54000`.
- Not traced: recoveries of 58 to 70 s on saturated cores, and a sweep of expired rows beside a block's `RESET (ttl)`.

**Known issues without a `@KnownBug` test:** that drain, the waiters' memory, a history's wrong dates and its row of exactly 1 MB, a paused old cluster whose version is raised, quotas beside a silent gateway, the cut-off gateway above,
a starved follower that is needed, most needless refusals under `auto`, the waits for the controllers other than a fence's, and a starved single write from Java.

**Checks.**

- All of `.ci/run` passed on a clean clone of dc997821, in 26 minutes on 32 cores. Only tests and prose have changed since.
- Independent testers (models) found 7 bugs in 0.6.0, 7 in the first locks, 6 in their mends, 4 in the mends of estimates and the engine, and 2 in those of `salvage` and full disks. All are mended, but for `ROLLBACK TO`, waits row by row and that drain. The last found 3 more, which are open: the deadlock, the mean and the waiters' memory.
- The roll from 0.6.0, back and forward again kept all of 1,940 writes.
- The judge of pairs of transactions beside PostgreSQL found no difference in 400 pairs on one gateway, on two, and with DDL in each. Of the first, 26 had differed. It has not had its 10,000 pairs, and the simulator not its 10,000 seeds. Checked dashboards have not run beside the new commits.
- [A review](weaker-tests-of-0.7.md) lists tests that are weaker than in 0.6.0, and have yet to be restored. Some new tests of limits, histories and lock waits were not seen to fail without their fixes.
- Nothing has run on more than one machine since 0.6.0.

**Smaller leads, from before 0.5.0.** They have not been checked against the new read path.

- New distinct counts of uuids or dense ids, new percentiles of floats, windows on unordered times and exact sums of quotients were 1.5 to 5 times as slow as at e1e024f7 or de489e6b.
- A side whose every row changes, and later rounds with new bounds, scan at each repeat. A repeated statement is parsed and bound again.
- Once, after a restart, the 1% sample was not ready and 120 panels were missed.
- The keys of a join's look-ups are outside the memory account.
- While samples are stuck, a read of the source under `auto` has no watermark, so another connection's later read of a sample can be older.
- A percentile of rows across sites has no bounds. A backfill or an audit by small or scattered sites reads the whole table. Samples by site have not run above 3 million pages, and the checker covers their rows, not their estimates.
- At 1,000 simulated servers the controllers' loop is [36% busy](../docs/scale.md#simulated). Applying `CREATE`, `TRUNCATE` and `DROP` is one task for a whole table.
- `finish_upgrade` has no test under faults, and backups have not run above 2 million rows. Several changes of admission and priority have no test.
- [`bench/features`](../docs/performance.md#the-other-features)'s worst gaps are small exact sums, small imports and scattered batches. The procedure for a force of the controllers onto new addresses lacks the new `--join`.
