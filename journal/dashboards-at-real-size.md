# Dashboards on shards of real size

The first release was fast on ten panels, and nothing measured any others. So the benchmark came first: `workload --dashboards`, which
loads, churns and queries any folder of tables and panels. [column-store.md](column-store.md), [scan-executor.md](scan-executor.md) and
[reuse.md](reuse.md) have the designs. This page has what the whole did, step by step.

## Checking answers

| option | verdict |
| --- | --- |
| Extend the history checker | No. It knows one table and computes each panel itself. |
| DuckDB on a copy | No. The panels need translating, and the product uses DuckDB for its functions. |
| PostgreSQL with every version of every row | Built. No key changes twice in a run and each write is conditional on the row that it replaces, so the final source plus the replaced rows give any watermark. |

The oracle's first load of 40 million rows hit the default `statement_timeout`: one `COPY` from the source gave about 55,000 rows a second. Twelve
at once were bound by the tablet servers' workers, at about 3 cores each. Exporting the source is a slow path of its own. With one PostgreSQL for each
large table, the check took 14 minutes on 8 cores, and all 100 answers were right.

## The first release

Two tables of 10 million rows, each panel by itself, on a busy machine: 2.6 times the CPU of the better peer when first asked (geometric
mean of 95 panels), and 67 panels over 1.5 times. The worst were joins, at 45 to 135 times.

At full size with 300 analysts it collapsed: dashboards took 66 s at the median, and 31% of panels were missed.

## Steps, at full size

Two tables of 40 million rows on nine machines, as in the manual. One run each. The first two rows ask each of the 100 panels by itself
on the 100% sample, with a limit of 4 s.

| commit | what it added | result |
| --- | --- | --- |
| 594e79a | column store, executor, mergeable states | Median 240 ms when first asked, and 79 with other filters. 14 panels passed 4 s every time. |
| 9dc7791 | broadcast joins, folded constants | By accident on one server: 170 and 66 ms. None passed 4 s the second time, and all 100 took 12.7 s, against 87.6. |
| 9dc7791 | 300 analysts, one server for both shards | Dashboards: p50 334 ms, p99 23 s. Six ordinary panels failed with `53200`. |
| 9dc7791 | 300 analysts, two servers | p50 194 ms, p99 4.0 s, no miss, 3.5 cores a server. |
| 209b095c | a reserve of memory, and spilling as the last resort | p50 129 ms, p99 4.7 s, 2 misses, 2.8 cores. The warm-up was longer, so the median's gain is not the change's. |

## What only this size showed

- One constant that was not folded, `to_timestamp` of two literals, sent every Superset panel to the fallback. The tests passed, since the
  fallback is right. Watch `minitable_sample_fallbacks_total` in every benchmark.
- A shared memory budget made panels fail because of their neighbours. Failing the largest was the first design. Now a query that runs short
  starts again in its turn with a reserve, and only then goes to DuckDB. The price is a long tail in place of an error: a top list over paths took 37 s once.
- The tail is merging, not scanning. Ranking by an average, distinct counts for each of many groups, and a join of two large sets of groups all bring
  up to millions of groups or values to one thread.

## After the work on the tail

[shard-tail.md](shard-tail.md) and [many-groups.md](many-groups.md) have the changes. These are single runs at full size with 300 analysts. The second row's "first minute" followed the load, with no restart.

| commit | steady p50; p99 | first minute p99 | 1,200 analysts p99 | burst, last panel |
| --- | --- | --- | --- | --- |
| 73e3e679: eviction by what is saved, faster kernels | 93 ms; 2.0 s | 18 s | 8.0 s | 21 s |
| 34e4cb0c: parallel merges, rounds for ratios | 69 ms; 668 ms | 4.2 s | | |
| eb8409f4 | 78 ms; 807 ms, the middle of three | 3.1 s | 786 ms | 8.6 s |

PostgreSQL confirmed all 100 panels at that size twice: in the steady run of 34e4cb0c, and in the run of eb8409f4 in which shards split.

1,200 analysts had the same p99 as 300, so the steady tail is the latency of a few panels and not a lack of CPU: the sample servers used 1.2 cores of 8.
An idle cluster answered a repeated panel of the 1% sample in 17 ms, of which the shards took 3.5. Most of the rest is the watermark, which costs two round trips.

## What to try next

1. Heavy neighbours: twelve heavy sessions of the same user took the others' p99 to 11 s. Even the 1% sample had waits of 6 s. Not profiled.
2. The gateway: it keeps no plans, shares no answer between panels in flight, and starts cold. A repeat costs it more than both shards.
3. Columnar pages, and merges on a shard that are partitioned by hash.
4. From the third corpus: groups of groups, quotients across a join, paths into unique `jsonb`, and regular expressions on free text.
5. The comparison that the design asked for, with the old store after its cheap gaps were closed, was not made. `25d7350e` is the last commit
   with the DuckDB store under typed plans. Nor have old and new been timed alternately.

## The second release, without the checks of estimates

```sh
RATES=100%,10%,1% STAGES='first steady' bench/dashboards
```

The job is [the corpus](../docs/internals/workload.md#your-own-tables-and-panels) on two tables of 40 million rows, each in two shards with samples of 100%, 10% and 1%.
That is what one server holds of a 1% sample of 40 billion rows. Each table changes by 0.3% a minute, and 300 analysts send ten panels at once, every minute.

The figures come from the same load on nine AMD EPYC virtual machines of 8 cores and 32 GB, with TLS and a round trip of 3 to 7 ms: two sample servers, four tablet
servers with one replica of each tablet, two gateways and the load. The steady column gives the range of three runs of a minute. The first release had **one run**, on other
machines of the same kind and not alternately, and its answers were not checked. PostgreSQL gave the same rows for one answer of each of the 100 panels on the 100% sample, at its watermark.

| 300 analysts, steady | first release | second release | target |
| --- | --- | --- | --- |
| panels that failed or were stale | 1,273 of 4,090 | none of 9,020 | none: met |
| panels refused as biased | 1.2% | 0.5% | 2%: met |
| dashboard time, p50 | 66 s | 77 to 82 ms | |
| dashboard time, p99 | 113 s | 721 to 877 ms | 250 ms: **missed** |
| answer age on the 100% sample, p50; p99 | 2.5 s; 18 s | 81 ms; 565 to 623 ms | p99 150 ms: **missed** |
| the same on 10% | 2.3 s; 29 s | 72 to 78 ms; 266 to 330 ms | **missed** |
| the same on 1% | 1.3 s; 5.9 s | 69 to 73 ms; 168 to 196 ms | **missed** |
| busy cores of a sample server's 8, in one further run | 7.6 | 1.1 and 1.3 | 2: met |

Each of these is one run, of 30 to 60 s:

| | dashboard p50; p99 | age p99 on the 100% sample | failed or stale | target |
| --- | --- | --- | --- | --- |
| the first minute after every node restarts | 124 ms; 3.1 s | 2.3 s | 1 of 3,000 | no miss, 1 s, and 1.2 times the age: **missed** |
| the minute after a sample server is killed | 91 ms; 1.7 s | 832 ms | none | the same: **missed** |
| the minute in which a shard of each table splits | 137 ms; 2.3 s | 1.4 s | none | the same: **missed** |
| 3,000 new panels in one second | 3.8 s; 7.2 s, and the last after 8.6 s | 2.6 s | none | 10 s: met |
| 1,200 analysts | 100 ms; 786 ms | 573 ms | none | |
| 3,000 analysts | 2.1 s; 13.6 s | 3.2 s | 1 of 15,650 | 1 s: **missed** |
| 12 sessions of the analysts' own user run heavy queries | 135 ms; 11.2 s | 2.3 s | none | 1.3 times the steady p99: **missed** |
