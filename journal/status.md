# Status

Each target, its latest figure, and the commit that it was measured on. † marks the second release, 50f0e81a, and ‡ the third, 363c5914: those have not been measured again.

## Reads

"Half" is three runs of `bench/fourth-corpus`, which nothing was tuned to, [on half the rows and cores](dashboards-on-kept-results.md) (043da1d9, with the heaps of b56bab74). "Third" is three runs of `third-corpus`, which the code was tuned to, at that size (360f954c). In brackets is de489e6b, run alternately with it and with the same heaps of 16 GB. Answers were not checked at this size, and true rates have not been run at full size.

| what | target | latest | met |
| --- | --- | --- | --- |
| 300 analysts: misses | none | half: none. Third: none (15 to 33). With heaps of 2 GB it had 186 to 373, and an age p99 of 28 to 31 s, at d5aee47a | with large heaps |
| age p99 on the largest sample | 150 ms | half: 123; 147; 112 ms. Third: 311; 223; 234 ms (9 to 15 s) | on one set |
| median age | 40 ms | half: 30 to 32 ms, over the three samples. Third: 31 to 34 ms (84 to 86) | on both sets |
| dashboard p99 | 250 ms | half: 276; 438; 299 ms. Third: 3.2 to 3.6 s (62 to 75 s) | no |
| panels refused as biased | 2% | half: 5.4 to 5.9%. Third: 3.8 to 3.9% (3.5 to 3.8) | no |
| 3,000 analysts | no miss, 500 ms | only with light panels ‡ | no |
| light panels beside heavy ones | 1.5 times the calm p99 | [128 ms beside 60 dear connections, and 20 calm](lanes.md), in one run | no |
| CPU for a new panel, against the better peer | half | 1.86 times on `third-corpus` at 1% (de489e6b). Not run since [text](text-in-place.md) and the kernels changed | no |
| a plain scan | 3 ns a row | [2.5 to 17 ns](vector-kernels.md) | no |
| CPU for a repeated panel: median; worst | 4; 100 ms | [1.3 ms on a warm gateway for a light one](kept-plans.md); [120 to 170 ms](standing-results.md) for a top list by two keys | not shown; no |
| the first minute after a restart, failover or split | no miss, 1 s | 1.7 to 3.1 s †. One small failover had no miss | no |

## Failures

Single runs of `bench/failures` below full load, on a noisy machine, up to ac50c222. [The manual](../docs/performance.md#when-one-node-fails) has the method.

| fault | target | latest | met |
| --- | --- | --- | --- |
| a tablet server stalls or dies | age 250 ms, writes 300 ms | stalled: 141 and 154 ms. Killed: 330 and 334 ms, and over 1 s when it returns | for stalls |
| any other fault of one node | no miss, age 1 s | no miss. Lossy links give 1.0 to 2.1 s, and the rest at most 0.8 s | no |
| every node restarts in turn | 1.2 times the calm age | 1.8 times for tablet servers, 4 to 6 for others | no |
| a zone is lost for ten minutes | no miss, age 1.5 s, no copies | for 15 s: age 179 ms, no copies | in part |
| three times the capacity for 40 s | 90% throughout, normal after 10 s | 74% at worst | no |
| both replicas paused for 30 s | fresh in 2 s | 0.9 s at 90,000 mutations behind; 6 s at 600,000 † | not shown |

## Writes

Short runs on a noisy machine at 0b185939; [the journal](reads-waits-and-copies.md) has the profile.

| what | target | latest |
| --- | --- | --- |
| CPU for a single mutation; at full size | 150; 190 µs | 232 to 257 µs; not run |
| single mutations a CPU-second, against Cassandra; PostgreSQL | 4; 2.5 times | 2.8; 1.5 |
| mutations a second from 32 clients, against PostgreSQL | 1 | 0.8 |
| batches of 100, a CPU-second | 1 | 0.8 |
| scattered upserts under `by_key`; with autocommit off | 1; 1 | 0.4 to 0.7 |
| throughput on 4 cores, against 1 | 3 times | 2 ‡ |
| write p99; with slow disk reads | 10; 25 ms | 13 to 14 ms; 10 to 37 † |

## Many machines, and estimates

| what | target | latest |
| --- | --- | --- |
| 400 million rows in 20 shards | no miss, age p99 250 ms | never run |
| 1,000 servers and 20,000 tablets | no miss, age p99 250 ms | never run on machines. With 20,000 empty tablets the controllers' loop is [15% busy and keeps its leader](controllers-at-scale.md). Simulated with 60,000, it is [36% busy](../docs/scale.md#simulated) by CPU time (ac50c222), where the target is 25% |
| intervals | hold 93% of the time | [the manual](../docs/accuracy.md) has each case, and the misses |
| useful answers to public queries; far off | two thirds; a tenth | 28%; 41% ‡. Not run with [the automatic rate](automatic-rate.md) |

## Open

Wrong answers and losses, each with a `@KnownBug` test and a row in the README:

- Values that occur once are scaled after a top list's large groups ([why](rankings-and-lone-groups.md)).
- A Java client that is cut off with a forced tablet's old replicas has writes acknowledged. Ages are short if all machines stand still with their dates.

Without a test: a refreshed sum of ages can hide an integer overflow that a scan would raise. If all dates leap ahead together, rows expire early.

Dashboards:

- **Slower than de489e6b:** a new percentile of floats (2.5 to 5 times), a repeat of a window on unordered times (about 1.5 times), and an exact sum of quotients under a new filter (5 times). Single-row statements were not timed on the new engine.
- These still scan at each repeat: shapes idle for over two minutes, a median of ages, a side whose every row changes, and later rounds with new bounds. Windows over rows, rolling distinct counts and joins of two samples fetch every row.
- A first build on a gateway has one thread, and takes up to 1 µs a group. Joins to dimensions and searches of huge dictionaries are 3 to 5 times dearer than the peers'.
- The caches of results are outside the memory account. A shard's change that does not touch its group's stamp would give stale answers; one such was found and mended.
- `ExactDigits` still runs before planning, `Scalar.Raw` remains for what only DuckDB runs, and some array functions and casts have two Java bodies.
- One unseen set of panels has been run, of the three that are wanted.

Estimates:

- Under `auto` with scans refused, 23 of `third-corpus`'s 40 panels are refused at 5% on 4 million rows. `workload` cannot run at `auto`.
- A new leader scans its tablet again for a column's limits, and a query waits at most 15 s for that. By extrapolation, a first window that ends at `max(ts)` is refused above 30 million rows a server.

The cluster:

- `simulate --scale 1000` stops at a task of 9 MB that has not been identified. At that size the tick stays at 50 ms. Applying `CREATE`, `TRUNCATE` and `DROP` is one task for a whole table, and small tables that are made on an empty cluster spread over all teams.
- A tablet that refuses writes for 30 s can leave a statement half written. 150 cold clients that start together take busy links for cut, for 20 s.
- 1,798 of 1,800 new seeds passed at 6339afba, where 20,000 are wanted. Seeds 700313 and 700737 lose nothing, but [leave a needless file of rows](bugs/needless-files-of-rows.md). 40 real servers with 20,000 tablets have not been run.
- Two tests have each failed once on an overloaded machine, for reasons not proved. In `CoverageThroughSqlTest` one gateway left its upper bounds open, probably because a tail missed its 1 s limit. The other is in `JoinsTest`.
- Controllers set aside only the log entries that they know to be suspect, and `salvage` does not read those ([the door](one-door.md)).

Tests: scripted simulator scenes keep the 50 ms tick, though quick ticks are the default. No test of the executor expects `53200` for groups any more, or shows that a cancelled refresh stops early. None shows that another user gets seats beside dear queries.

Loaders: `ALTER TABLE` in a buffered block is refused. A table that was just made with over 200 tablets counts as large until its size is reported, so Spark's read of it can be refused. `pg_dump` stops at an unknown setting. `bench/features` has not been run again.

The manual has about 63,000 words and the README 1,500, where the aims are 25,000 and 900.
