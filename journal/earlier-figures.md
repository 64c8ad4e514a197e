# Figures of earlier code

[The manual](../docs/performance.md) has the current ones. This page begins with the figures from before 0.4, and ends with [those that the manual gave until 0.6](#until-06).

Each figure stands beside its target, misses included. Only [the first table](#dashboards), the [questions](#an-analysts-questions), and the tables of [a write's cost](#the-cost-of-a-write) and [failures](#when-one-node-fails) were measured on later code than the second release, commit 50f0e81a. [scale.md](../docs/scale.md) has those for hundreds of servers. [The other features](#the-other-features) and
the cost of TLS were measured on the first release. Its exact queries had no worker process, which costs a grouped scan 20 to 45% more CPU.

The third release is slower than the second at bulk work: an `UPDATE` of all rows takes half as long again in SQL, and loads and scans 9 to 23% longer. Single reads and writes
are within the noise, and queries on samples were not timed. That is three runs each of `bench/features` on 100,000 rows, on a quiet 32-core AMD EPYC virtual machine; `journal/cost-of-the-fixes.md` has them.
Since then, exact sums of quotients and logarithms take 3.5 to 7 times as long on the source, and 2 to 7 s for 200,000 rows when a 100% sample first computes them (`journal/exact-numerics.md`).

## Dashboards

```sh
SIZE=small SAMPLE_CORES=8 ANALYSTS=3000 STAGES='steady analysts' CORPUS=bench/fourth-corpus bench/dashboards --rows 40000000
```

Two sample servers of 8 cores hold 40 million rows, which is their share of a 1% sample of 40 billion. The rows change by 0.3% a minute. The source gets only keys that hash under 1%, so the samples have true rates of 1%, 0.1% and 0.01%, with all their checks.
The other nodes and the load share the rest of an AMD EPYC virtual machine of 32 cores and 128 GB, and each sample server and gateway has a heap of 16 GB.
Analysts send ten panels at once, every minute. These are three runs of a minute on commit 9f814c8f, and in the worst the host kept three cores waiting. Their values were not checked; the stage `verify` does that.

| | 300 analysts | 3,000 | target |
| --- | --- | --- | --- |
| panels that failed or were stale | none | none | none: met |
| answer age, p50 | 33 to 43 ms | 25 to 34 ms | 40 ms: **missed** in one run |
| answer age, p99 at 1% | 131 to 179 ms | 99 to 207 ms | 150 ms for 300: **missed** in two |
| dashboard time, p99 | 183 to 393 ms | 214 to 426 ms | 250 ms: **missed** in two. 500 ms for 3,000: met |
| panels refused as biased | 4.9 to 5.4% | 4.8 to 5.0% | 2%: **missed** |
| busy cores: both sample servers; both gateways | 0.9 to 1.1; 0.8 to 0.9 | 3.8 to 4.6; 3.0 to 4.0 | |

The code has been tuned to this [folder of dashboards](../docs/internals/workload.md#your-own-tables-and-panels). `fifth-corpus` has harder panels, and missed every target on its first run. `journal/status.md` has its latest.

The limit of the hardware is memory's bandwidth, about 15 GB/s a core, or under 1 ns a row for a few coded columns. Plain totals take 1.6 to 2.3 ns a row, and sums by group 5 to 7, against a target of 3 (`journal/new-panels.md`).

### The cost of a panel

```sh
mkdir /tmp/chdb && (cd /tmp/chdb && npm install chdb)
CHDB=/tmp/chdb RATES=100%,10%,1% SAMPLE_CORES=2 STAGES=costs bench/dashboards --rows 4000000
```

Each panel is asked by itself on the 100% sample of a table at rest. Plain DuckDB 1.5 and ClickHouse 26 get the same statements, as far as they can be
translated, on static copies of the rows. This is one run of each [folder of dashboards](../docs/internals/workload.md#your-own-tables-and-panels), with 4 million rows a table, on a virtual
machine of 8 cores that ran nothing else. The ratios count our shards and gateway together, against the better peer for each panel, and are geometric means. The third
folder has had the least tuning, so it is the best guide to your own panels. PostgreSQL confirmed one answer of every panel.

| CPU | `corpus`, 96 panels | `second-corpus`, 36 | `third-corpus`, 38 | target |
| --- | --- | --- | --- | --- |
| first asked: ratio; panels over 1.5 | 0.98; 33 | 0.84; 9 | 1.29; 14 | a third; none: **missed** |
| with another analyst's filters and window | 0.29; 9 | 0.34; 5 | 0.77; 15 | the same: **missed**, but for the first ratio |
| repeated a minute later: median ms on both shards together | 4.7 | 4.9 | 5.5 | 2 on a shard: **missed** |
| the same on the gateway | 8.5 | 8.1 | 10.3 | 1: **missed** |

No row changed between the repeats.

## An analyst's questions

```sh
POSTGRES_BIN=/usr/lib/postgresql/18/bin bench/questions/run
```

It asks 100 model-written questions about a synthetic crawl of 3 million pages, at the automatic rate with large scans refused. The tables have samples of 10%, 1% and 0.1%, of rows and by site.
An answer is useful if it has 80% of PostgreSQL's first 20 rows, and each column's median error is within 10%. On their first run, at commit 4c5c3a65, **69 were useful, 2 far off and 29 refused**. The target is two thirds useful, and under a tenth far off.
With a million pages, 52 were useful.

## The cost of a write

```sh
bench/writes --rows 450000 --mutations 400000 --singles 50000 --rounds 2 --steady-seconds 8 --warm-up-seconds 25 --sample-cycles 0
```

Minitable has 100 tablets on 3 servers, 2 sample servers, 3 controllers and 2 gateways. PostgreSQL 18 has a primary that waits for either of two standbys, and a subscriber with a row filter.
Its batch is one prepared statement over arrays. Cassandra 5 has three nodes, `QUORUM`, synced commit logs and no sample. All get the workload's mix, and each client has one request in flight.
Only PostgreSQL's deletes tell whether there was a row. The CPU time of every server process counts, compilers included, and each run checks the final rows.

This is **one short run** each at commit 0b185939, with servers and clients on 8 cores of a busy AMD EPYC virtual machine. Cassandra had smaller rounds and 40 s of warm-up.

| | Minitable | PostgreSQL | Cassandra | target |
| --- | --- | --- | --- | --- |
| 150 clients at 10,000 a second: mutations a CPU-second | 3,340 | 2,210 | 1,200 | 2.5 and 4 times theirs: **missed** |
| their p99 from when a write was due, ms | 58 to 85 | 27 to 34 | falls behind | |
| 32 waiting clients: mutations a second | 8,600 to 9,300 | 9,700 to 13,200 | 5,200 to 6,500 | PostgreSQL's: **missed** |
| batches of 100: mutations a CPU-second | 21,100 | 26,000 | 2,570 | PostgreSQL's: **missed** |
| batches of 100: mutations a second | 95,000 | 140,000 | 21,000 | |

At the steady rate the three tablet servers take 236 to 257 µs for a mutation (target 150: **missed**), and allocate 26 kB.

Only the first release has run at `--rows 20000000 --mutations 4000000 --singles 300000 --sample-cycles 16`, which needs 38 GB of disk and 75 GB
of memory. On three tablets, its mutations a CPU-second against PostgreSQL's were 2.06 in batches and 2.60 singly. That run, of three rounds on the same kind of machine, also measured samples:

| | first release | target |
| --- | --- | --- |
| seconds to backfill 1% of a table at rest | 1.26 (1.25–1.56), to PostgreSQL's 13.4 (11.9–13.9) | 10 times faster: met, but not in the worst round |
| write p99 during a backfill, and before, ms | 6.8, 5.8; on a busy machine 12.6, 6.8 | within 1.2 times: barely met, and **missed** when busy |
| throughput lost to a 1% sample, at 95% confidence | −1.6% ± 4.2 | 3%: met |

No one cost dominates: `journal/reads-waits-and-copies.md` has the profile. A backfill of 1% reads
only [the smallest stratum](../docs/internals/storage.md#format-1), 1.6% of the rows (target 2%).

**A tablet server's memory** (targets: runs in 1 GiB, idles in 256 MB), as resident size of three servers with `tablet.cache_bytes=48MB`, in one run: at most 762 MiB
while rows were loaded at full speed and churned. Idle afterwards they had **245, 246 and 274 MiB, a miss** for one of the three, and for all if a MB is a million bytes.

**A move** of a tablet of 9 million rows (2.5 GB sent) took 42 s under 2,000 writes a second, on a busy machine. The
slowest write took 198 ms, and the old node's store shrank to 1 MB.

### Single writes on many tablets

```sh
bench/full-servers --rows 3000000 --warm-up-seconds 15 --seconds 15
```

Three tablet servers with 100 tablets take 10,000 mutations a second from 150 clients, all on one 32-core AMD EPYC virtual machine that ran nothing else.
The stores' files are dropped from the page cache every second. The targets are for at least 100 million rows, which has not been run.
These are three runs each, alternately, and all passed `check`. Each window begins about 35 s after a restart, so the CPU may include some compiling.

| | first release | measured | target |
| --- | --- | --- | --- |
| CPU for a mutation, all three replicas | 238 to 274 µs | 263 to 274 µs | 130: **missed** |
| write p50 | 5.4 to 8.5 ms | 4.4 to 4.8 ms | |
| write p99 | 15 to 23 ms | 9.6 to 12.5 ms | 10: met in two runs, **missed** in one |
| write p99 with 0.5 ms added to each disk read | most writes time out | 10 to 37 ms | 25: met in two runs, **missed** in one |
| p99 of a read by key, without that delay | 21 to 31 ms | 5.6 to 9.8 ms | |
| seconds to load the rows | 13 to 15 | 17 to 27 | |

In the run that missed both, the host kept the machine's cores waiting over 15 times as long as in the other two.
`journal/write-path-against-the-release.md` has every run.

### The store at 50 GB

```sh
RATE=70000 bench/store
ROWS=900000 SETTINGS='--set tablet.change_log_bytes=256MB' bench/bulk-load
bench/repair
```

All ran on a virtual machine of 8 cores, the first two with their files in memory. The first is a model of one store of 200 million rows at 1/64 of the size, with the
workload's rows and mix. These are three runs each, and "before" is commit da31aeb2.

| | before | measured | target |
| --- | --- | --- | --- |
| write amplification | 7.3 to 7.4 | 4.5 to 4.6 | 4: **missed** |
| the same while loading | 5.1 to 5.3 | 3.5 to 3.6 | |
| peak disk use against live data, loading or changing | 1.29 to 1.43 | 1.26 to 1.33 | 1.5: met |
| both, in one run with rows that do not compress and are overwritten evenly | 8.4; 1.40 | 7.8; 1.64 | **missed** |
| CPU for a change in one replica's inserts, flushes and compactions | 13.8 to 14.5 µs | 11.7 to 12.2 µs | |
| CPU for a get | 30 to 34 µs | 26 to 37 µs | |
| tablet servers' CPU for a row of 720 bytes, in a `COPY` with a 100% sample | 114, 183, 169 µs | 99, 141, 138 µs | |

`bench/repair` rebuilt a lost server's 847 MB in 13 to 14 s, with merges of tablets held off and a write p99 of 193 to 229 ms. Its seven servers saturate the 8 cores,
so that says little about separate machines. `journal/full-servers.md` has every run.

### Writers that use SQL, and the client

```sh
bench/sql-writes
```

The whole cluster, pgbench and psycopg share a virtual machine of 8 cores, whose speed drifts. The ranges are of three runs with shortened windows, and PostgreSQL 18, which waits
for either of two standbys, ran once. The batches ran once on later code, and their ranges are over four kinds of upsert. Statements are prepared, and CPU includes some compiling. The rows are checked afterwards.

| | Minitable | PostgreSQL | target |
| --- | --- | --- | --- |
| gateway CPU for a single-row upsert, 64 clients | 170 to 233 µs; 120 to 137 after a longer warm-up | | 60: **missed** |
| upserts a second, 32 waiting clients | 3,400 to 5,400 | 13,700 | 1.5 times: **missed** |
| reads by key a second, 16 clients | 5,800 to 10,300 | 34,100 | |
| the same, one client | 490 to 950 | 8,800 | |
| rows a second in one connection's batches of 1,000 upserts: one tablet, until its load splits it | 20,000 to 30,000 | 50,000 to 73,000 | no slower: **missed** |
| the same, scattered over 100 tablets | 450 to 1,150 | | **missed** |
| the same, with [`minitable.batch_order = by_key`](../docs/writes.md#row-by-row) | 24,000 to 37,000 | | **missed** |
| the same, with autocommit off | 25,000 to 37,000 | 52,000 to 62,000 | **missed** |
| gateway CPU for a row of 720 bytes in `COPY`, one run | 16 µs, of 210 with a 100% sample | | |

One Java client that scatters 45,000 writes a second over 600 stand-in servers, without TLS, has a p99 of 20 to 49 ms. At 90,000 it falls behind.
`journal/single-statements-and-scattered-batches.md` has the runs.

## The other features

```sh
bench/features --calls 500 --warm-up-rounds 1 --rounds 3
bench/features --rows 2000000 --calls 300 --warm-up-rounds 1 --rounds 1
```

SQL through pgjdbc, the Java client and PostgreSQL 18 each do the same things to a table of orders with 11 columns, and must get the
same answers and end with the same rows. Minitable has 3 tablet servers and 3 tablets, and no sample until the audit. PostgreSQL
waits for either of two standbys, and may use 8 workers for a query. Times are milliseconds for one operation, from one client unless
said. The standard is half of PostgreSQL's time, and **no feature meets it**. Streams and batches through the Java client are faster than
PostgreSQL's, and exact scans of 2 million rows about as fast. Small statements are up to ten times slower, and a few far more.

Both commands ran on a quiet 32-core AMD EPYC virtual machine. With 200,000 rows each figure is the middle of three rounds, and the worst was at most
46% slower (62% for PostgreSQL). With 2 million it is one round. An empty cell has no such call.

| | SQL | Java | PostgreSQL | 2 million: SQL | Java | PostgreSQL |
| --- | --- | --- | --- | --- | --- | --- |
| read by key | 1.1 | 0.37 | 0.11 | 1.6 | 0.55 | 0.15 |
| the same, 16 clients: time between answers | 0.051 | 0.027 | 0.0082 | 0.08 | 0.033 | 0.014 |
| scan of 100 rows | 1.3 | 0.75 | 0.2 | 2.4 | 1.3 | 0.34 |
| stream all rows | 538 | 337 | 420 | 5,510 | 3,540 | 5,120 |
| `COPY TO` | 312 | | 237 | 2,860 | | 2,980 |
| exact `count(*)` | 36 | | 18 | 113 | | 147 |
| exact `GROUP BY` | 43 | | 30 | 157 | | 162 |
| exact sum with `LIKE` | 33 | | 29 | 147 | | 117 |
| exact top 10 | 38 | | 27 | 176 | | 123 |
| exact sum over 100 rows | 6.9 | | 0.15 | 9.0 | | 0.15 |
| `COPY FROM`; for Java, `writeAll` of rows that it makes | 1,060 | 762 | 750 | 11,000 | 7,750 | 11,100 |
| the same, 100 rows | 5.7 | 6.2 | 3.5 | 11 | 6.1 | 3.7 |
| `import` of CSV; for PostgreSQL, always psql's `\copy` of CSV | 1,740 | | 863 | 13,300 | | 10,900 |
| `import` of JSON Lines | 1,710 | | 787 | 14,000 | | 9,130 |
| `import` of Parquet | 2,980 | | 794 | 16,300 | | 9,520 |
| `import` of 100 rows, CSV | 583 | | 14 | 507 | | 14 |
| `import` of 100 rows, Parquet | 1,110 | | 16 | 1,290 | | 20 |
| insert | 1.4 | 0.82 | 0.79 | 2.1 | 1.2 | 1.3 |
| the same, 16 clients: time between answers | 0.18 | 0.13 | 0.088 | 0.21 | 0.15 | 0.1 |
| insert 100 rows in one statement or call | 3.2 | 1.7 | 2.4 | 7.5 | 4.0 | 3.5 |
| a batch of 100 single inserts, in one tablet | 4.2 | 2.0 | 2.7 | 4.9 | 1.9 | 3.1 |
| the same, scattered | 66 | 2.5 | 3.2 | 80 | 3.4 | 4.2 |
| `UPDATE` by key, `n = n + 1` | 2.9 | 1.6 | 0.95 | 2.0 | 1.2 | 0.82 |
| `UPDATE` by key, `x = sqrt(x)` | 5.7 | 1.4 | 0.97 | 6.3 | 1.5 | 0.92 |
| `UPDATE` of all rows | 2,230 | 2,770 | 1,090 | 16,500 | 21,600 | 9,460 |
| `DELETE` of 100 rows by prefix | 5.7 | 3.9 | 1.2 | 6.9 | 5.1 | 1.2 |
| `DELETE` of a sixteenth by prefix | 168 | 118 | 34 | 1,430 | 1,290 | 334 |
| audit of a 1% sample | 100 | | | 235 | | |
| connect and read one row | 6.4 | 6.4 | 5.4 | 7.5 | 7.1 | 4.9 |
| start the command line; psql | 379 | | 8.4 | 455 | | 7.8 |
| start a tablet server until it serves; the primary | 1,900 | | 220 | 1,880 | | 218 |
| start a gateway | 1,490 | | | 1,670 | | |

The row with `sqrt` was measured without kept plans, which took about a quarter off it in alternating runs.

A read by key asks a majority of the replicas, where PostgreSQL asks one server. An exact query reads each row from RocksDB through JNI, on up
to 8 threads a tablet, and spends about 2 ms in DuckDB however few the rows. A batch takes a commit for each
[change of tablet](../docs/writes.md#query-strings-pipelines-and-batches), unless the session asks otherwise.
A small `import` is mostly the start of a JVM, so use `\copy` for those in a loop.

## When one node fails

```sh
bench/failures --rows 100000 --rate 3000 --refresh-seconds 30 --warm-up-seconds 75 --phase-seconds 6 --zone-seconds 15
```

Six tablet servers in three zones, two sample servers, 100 analysts and 3,000 mutations a second share 8 cores of an AMD EPYC virtual machine, which is less than full load. Each fault hits the node of its role
that leads the most. A slow node is stopped for 200 ms in every 250, and a lossy one loses 30% of its packets for 6 s. The figures are the slowest write and the worst age of one run, in milliseconds, over the fault and the recovery from it.
With no fault the median age was 44 and its p99 77. No panel was missed.

| node | paused | killed | slow | lossy | hung disk |
| --- | --- | --- | --- | --- | --- |
| controllers' leader | 50, 144 | 40, 85 | 29, 255 | 73, **1,045** | 138, 205 |
| tablet server | 243, 243 | **334, 330** | 485, 326 | **5,997, 2,114** | 1,012, 803 |
| sample server | 78, 66 | 45, 99 | 93, 261 | 37, 75 | 48, 75 |

| fault | measured | target |
| --- | --- | --- |
| a tablet server stalls for 500 ms, three times | write 154, age 141 | 300, 250: met, but up to 400 on a crowded machine |
| it is killed | write 334, age 330; when it starts again 1,466 and 1,057 | 300, 250: **missed** |
| the other faults above | | age 1,000: **missed** on lossy links |
| a zone is lost for 15 s | write 586, age 179, no replica moved; when it starts again 1,581 and 872 | age 1,500: met |
| both sample servers are paused for 30 s, 90,000 mutations behind | fresh after 856 | 2,000, at 600,000 behind |
| three tablet servers restart in turn, on 6 cores | age p99 1.8 times the calm one; 4 to 6 times for the other roles | 1.2: **missed** |
| three times the capacity for 40 s, with syncs of 150 ms, on busy cores | 74 to 106% of the capacity in each 10 s; normal once the backlog has ended | 90%: **missed** |

A gateway's restart ends its own sessions. [Cut links](../docs/internals/network.md) have a page of their own.

## Refilling a sample replica

```sh
STAGES='lose crash pause split audit' bench/refills
SAMPLE_SERVERS=1 ANALYSTS=0 STAGES=backfill bench/refills
```

One shard holds 20 million of the corpus's documents, which is 1.9 GB. The whole cluster and its load share one AMD EPYC virtual machine of 8 cores, with one replica of each tablet.
Each figure is one run, and its analysts read all three samples. After three lost replicas, a crash and a split, an audit of all the rows found no difference.

| what | measured | target |
| --- | --- | --- |
| rows a second into one server by backfill, with no other load | 534,000, 670,000, 719,000 | 500,000: met |
| the same beside 1,000 writes a second | 643,000 | met |
| write p99 before that backfill, and during it | 10.4 ms, 21.5 ms | within 1.2 times: **missed** |
| a lost replica is [copied](../docs/internals/forwarding.md#copies) and whole, from the start of its server, under 30 analysts | 17.2, 13.2, 11.7 s | 40 s: met |
| the shard splits, under 30 analysts | 16.8 s | |
| both replicas crash: a fresh answer after both listen again, with no analysts | 3.5, 4.0, 3.7, 3.0 s | 3 s: **missed** |
| both are paused for 30 s, 600,000 mutations behind: fresh after | 6.1 s | 2 s: **missed** |
| write p99 before that pause, and while they catch up | 234 ms, 358 ms | within 1.2 times: **missed** |

A server that is gone, and does not come back empty, is replaced only after `controller.repair_after`, which adds 15 s. The machine has no CPU to spare during the backfill or the catch-up, so
the sample servers slow the writes as they would not on machines of their own.

## The cost of TLS

```sh
bin/minitable cluster start --dir /tmp/c [--certs certs --set gateway.admin_password_file=password]
bin/minitable workload --dir /tmp/c --history /tmp/h --rows 100000 --tablets 6 --rate 3000 --clients 1 \
  --analysts 10 --refresh-seconds 10 --warm-up-seconds 70 --seconds 25
```

These are three alternating runs each, on four cores of a 32-core AMD EPYC virtual machine that other work shared: the middle one, and
the range. All passed `check`. `TLS=on bench/slice` measures the same at full size.

| | without TLS | with TLS everywhere |
| --- | --- | --- |
| writes a CPU-second, tablet servers | 2,520 (2,290–2,590) | 2,140 (1,900–2,160) |
| write p50, ms | 4.5 (4.4–6.4) | 5.8 (5.1–5.9) |
| write p99, ms | 50 (36–58) | 50 (50–63) |
| panel p50, ms | 141 (113–172) | 145 (142–155) |

Tablet servers that take single writes do about **15% fewer** a CPU-second. The differences in latency are within the noise.

## Until 0.6

These are of 0.4.0 or earlier, but for the column of 0.5.0. Unless a section says otherwise, the whole cluster and its load ran on one AMD EPYC virtual machine of 32 cores and 128 GB, which ran nothing else.

### Dashboards on the seventh corpus

```sh
SIZE=small SAMPLE_CORES=4 STAGES=steady CORPUS=bench/seventh-corpus bench/dashboards --rows 20000000
```

Two sample servers of 4 cores hold 20 million changing rows, which is half of a real shard's rows and cores. The samples have true rates of 1%, 0.1% and 0.01%, and 300 analysts each send ten panels a minute.
Nothing was tuned to these panels. The figures are of three runs of a warm minute, whose answers were not checked.

| | measured | target |
| --- | --- | --- |
| failed panels, of about 3,000 | 75 to 81, all with the code of an error that 0.5.0 mends | none: **missed** |
| answer age, p50 | 31 to 33 ms | 40 ms: met |
| answer age, p99 at 1% | 104 to 138 ms | 150 ms: met |
| dashboard time, p99 | 229 to 254 ms | 250 ms: **missed** in one run |
| panels refused as biased | 8.1 to 8.5% | 2%: **missed** |

At full size, commit 9f814c8f served 3,000 analysts the tuned `fourth-corpus` with no miss, and a dashboard p99 of 214 to 426 ms, against a target of 500.

Memory's bandwidth limits a scan to about 1 ns a row. Plain totals take 1.6 to 2.3 ns, and sums by group 5 to 7, against a target of 3.
A new panel takes **1.07 times** the CPU of the better of DuckDB and ClickHouse on a static copy, where the target is half. That is a geometric mean, from one run at commit 5fcb4c79:

```sh
mkdir /tmp/chdb && (cd /tmp/chdb && npm install chdb)
CHDB=/tmp/chdb STAGES=costs CORPUS=bench/third-corpus bench/dashboards --rows 10000000
```

### Writes against PostgreSQL and Cassandra

```sh
bench/writes --rows 450000 --mutations 400000 --singles 50000 --rounds 2 --steady-seconds 8 --warm-up-seconds 25 --sample-cycles 0
```

Minitable has 100 tablets on 3 servers, 2 sample servers, 3 controllers and 2 gateways. PostgreSQL 18 has a primary that waits for either of two standbys, and a subscriber with a row filter.
Cassandra 5 has three nodes, `QUORUM`, synced commit logs and no sample. The CPU time of every server process counts, and each run checks the final rows.
These are three runs at commit 22d3cdf4. Cassandra ran once, while the host was crowded.

| | Minitable | PostgreSQL | Cassandra | target |
| --- | --- | --- | --- | --- |
| 150 clients at 10,000 a second: mutations a CPU-second | 3,490 to 3,860 | 2,030 to 2,100 | 750 | 2.5 times PostgreSQL's: **missed**. 4 times Cassandra's: met |
| their p99, ms | 16 to 19 | 10 to 12 | 32 | 10: **missed** |
| 32 waiting clients: mutations a second | 16,300 to 16,700 | 17,100 to 18,200 | 6,500 | PostgreSQL's: **missed** |
| batches of 100: mutations a CPU-second | 18,900 to 23,900 | 27,400 to 28,000 | 2,000 | PostgreSQL's: **missed** |
| batches of 100: mutations a second | 95,000 to 116,000 | 256,000 to 259,000 | 30,000 | |

### Batches and loads beside 0.5.0

[The manual](../docs/performance.md#commits) has the method of `bench/sql-writes commits`. The figures are thousands of rows a second.

| | commit af0475b8 | 0.5.0, not atomic | PostgreSQL | target |
| --- | --- | --- | --- | --- |
| batches that add to a counter, 6 s after the first write | 4.4 to 5.2 | 0.39 to 0.44 | 42 to 49 | 0.15 of PostgreSQL's: **missed**, at 0.10 |
| batches that replace rows, after 10 s | 7.2 to 9.3 | 0.49 to 0.65 | 32 to 57 | the same: 0.14 to 0.29, **missed** in one run |
| the same, `by_key` | 20 to 29 | 24 to 25 | | 0.5.0's: met at the median |
| a second `COPY` | 60 to 77 | 63 to 74 | 98 to 141 | 0.5 of PostgreSQL's: 0.42 to 0.79, **missed** in one run |
| `import` | 41 to 50 | 46 to 50 | | 0.5.0's: **missed** in two runs |

### The other features on 0.4.0

```sh
bench/features --calls 500 --warm-up-rounds 1 --rounds 3
```

SQL through pgjdbc, the Java client and PostgreSQL 18 with two standbys do the same things to a table of 200,000 orders. Times are milliseconds for one operation, in the middle of three rounds at commit 22d3cdf4.
The run was stopped before its last rows and its final comparison. The target is half of PostgreSQL's time, and **no feature meets it**.

| | SQL | Java | PostgreSQL |
| --- | --- | --- | --- |
| read by key | 1.2 | 0.64 | 0.17 |
| scan of 100 rows | 3.6 | 0.99 | 0.42 |
| stream all rows | 1,010 | 569 | 798 |
| `COPY TO` | 571 | | 298 |
| exact `count(*)` | 73 | | 21 |
| exact `GROUP BY` | 120 | | 52 |
| exact sum over 100 rows | 11 | | 0.15 |
| `COPY FROM`, or `writeAll` | 1,830 | 1,220 | 1,480 |
| `import` of CSV, against psql's `\copy` | 3,990 | | 1,240 |
| the same, 100 rows | 961 | | 14 |
| insert | 2.2 | 1.6 | 1.2 |
| a batch of 100 inserts in one tablet | 4.7 | 2.8 | 3.4 |
| the same, scattered | 82 | 3.6 | 3.7 |
| `UPDATE` by key | 3.5 | 2.2 | 1.2 |
| `UPDATE` of all rows | 4,740 | 3,070 | 1,800 |
| `DELETE` of a sixteenth | 684 | 216 | 53 |
| connect and read one row | 8.7 | 9.7 | 6.9 |

A read by key asks a majority of the replicas. The SQL batches went [row by row](../docs/writes.md#row-by-row), with a round trip for each change of tablet. [Commits](../docs/performance.md#commits) has today's default.
A large `DELETE` is paced. A small `import` is mostly the start of a JVM, so use `\copy` for those in a loop.

### A lossy link

In `bench/failures`, with 30% of a tablet server's packets lost, commit 22d3cdf4 gave a slowest write of 4,784 ms and a worst age of 1,524.

### Other benchmarks

The sections before [this part](#until-06) have their commits and methods.

| benchmark | result | target |
| --- | --- | --- |
| `bench/sql-writes`: scattered upserts with autocommit off | 25,000 to 37,000 a second | PostgreSQL's 52,000 to 62,000: **missed** |
| `bench/store`: write amplification in a model of 50 GB | 4.6 | 4: **missed** |
| `bench/refills`: a lost sample replica of 20 million rows is copied | 12 to 17 s | 40: met |
| the same: write p99 during a backfill | up from 10.4 to 21.5 ms | 1.2 times: **missed** |
| TLS everywhere | 15% fewer single writes a CPU-second | |
