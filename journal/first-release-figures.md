# The first release on its own ten panels

These figures were in the manual at 162becc. They are of the DuckDB sample store, on the panels that it was tuned to.
[dashboards-at-real-size.md](dashboards-at-real-size.md) has what it did on others. `bench/slice`, `bench-panels` and `bench/failures` still
run these loads, but have not been timed on the column store.

## The main job

```sh
STAGES='main crash saturation' STEP_SECONDS=36 RATES='40000 80000 160000 240000 320000' bench/slice --warm-up-seconds 90 --seconds 90
STAGES='main burst calm no-reuse' STEP_SECONDS=48 bench/slice --warm-up-seconds 90 --seconds 90
STAGES='main saturation' STEP_SECONDS=24 RATES='80000 160000 240000 320000 400000' bench/slice --warm-up-seconds 90 --seconds 90
```

This is the slice, a hundredth of the full-size job: 40 million rows on 6 tablet servers, 20,000 mutations a second, and 300 analysts on
samples of 10%, 1% and 0.1%, served by 2 sample servers of 2 cores each. [workload.md](../docs/workload.md) defines the load and the figures.
Each command was run once, at commit cbb570a, on a 32-core AMD EPYC virtual machine (family 26, 125 GiB) that ran nothing else. All passed `check`, and
no answer was refused or stale. Cells give the **three runs** of the main stage.

| milliseconds | p50 | p99 | target for p99 |
| --- | --- | --- | --- |
| answer age, 0.1% | 50, 53, 61 | 79, 90, 111 | 250: met |
| answer age, 1% | 48, 56, 64 | 82, 111, 127 | 250: met |
| answer age, 10% | 56, 61, 74 | 104, 140, 158 | 500: met |
| dashboard time | 29, 37, 48 | 90, 132, 137 | 1,000: met |
| write | 2.2, 2.4, 2.8 | 4.2, 7.7, 6.8 | 10: met |

The sample servers used 0.7 to 1.1 of their 4 cores, and the tablet servers did 7,200, 5,500 and 4,700 writes a CPU-second. The warm-up is left out: for
the first minute after the load every panel is new, and on a busy machine those of the 10% sample then took up to 19 s.

A fourth checked run, at commit 285adcf, had answer ages of 101, 114 and 136 ms at p99, dashboards of 192 and writes of 6.8.

The machine matters. On another of the same size, one unchecked run of the same servers had answer ages of 207, 307 and 299 ms at p99,
dashboards of 909 and writes of 21, which **misses two targets**.

| other stages, one run each; p99 in ms | age, 0.1% | age, 1% | age, 10% | dashboard time | write |
| --- | --- | --- | --- | --- | --- |
| all 3,000 queries in one second | 287 | 309 | 373 | 5,636 (target 10,000: met) | 3.9 |
| a tenth of the writes, the full-size job's churn | 81 | 89 | 121 | 113 | 3.4 |
| `sample.reuse=off`: the sample servers used 1.9 cores | 133 | 216 | 430 | 528 | 4.2 |

The burst follows one that is not measured, so its panels are known. A burst of only new panels took 24 to 27 s on a busy machine.

![Answer age and write p99 against load](images/slice-load.svg)

The plot is of the third run, which **saturated near 240,000 mutations a second**, twelve times the slice's load: offered 320,000, it took 231,000.
The first run still kept up with 320,000, at a write p99 of 122 ms. Each step is short, so compaction may set a lower limit over hours.

With a quarter of the rows, on a quiet 32-core AMD EPYC virtual machine, in three runs that alternated with the tag `baseline`
(`bench/slice --rows 10000000 --warm-up-seconds 60 --seconds 60`, commit ae2a7b0; the middle run, and the range):

| | `baseline` | Minitable |
| --- | --- | --- |
| answer age p99, 0.1%, ms | 4,194 (2,343–6,390) | 106 (98–112) |
| answer age p99, 1%, ms | 5,603 (2,736–7,701) | 115 (112–140) |
| answer age p99, 10%, ms | 5,669 (2,720–7,504) | 132 (119–141) |
| dashboard time p99, ms | 6,095 (2,933–8,913) | 100 (87–111) |
| write p99, ms | 22 (21–35) | 9.0 (8.1–10.1) |
| writes a CPU-second, all servers and queries | 1,728 (1,683–1,755) | 3,553 (3,456–3,562) |

## The cost of a panel

```sh
mkdir /tmp/chdb && (cd /tmp/chdb && npm install chdb)
bin/minitable bench-panels --clickhouse /tmp/chdb
```

The command runs one shard replica's store and query service in one process, with no network. Its panels are SQL, planned and
asked in rounds as a gateway does. It has 5 million rows, of which 0.3% change in each simulated minute. ClickHouse 26.7 gets the same
rows and changes in a `ReplacingMergeTree`, merged to one part at the start and ordered by two integer hashes, and is queried with
`FINAL SAMPLE`. Both have 4 threads. Every answer is compared with ClickHouse's.

The table gives CPU milliseconds, and in brackets how many times less that is than ClickHouse's. Each is the middle of three
runs' medians, at commit d3cd575, on six cores of a 32-core AMD EPYC virtual machine that was busy with other work. The runs lay within 25% of it.

| panel | repeated (target 20×) | new (target 2×) | reuse off (target 2×) | ClickHouse |
| --- | --- | --- | --- | --- |
| count by language | 5.4 (68×) | 46 (8.0×) | 49 (7.5×) | 365 |
| hourly, over a moving 24 hours | 11 (39×) | 92 (4.8×) | 69 (6.4×) | 442 |
| mean of a double, by status | 6.6 (60×) | 223 (**1.8×, a miss**) | 171 (2.3×) | 395 |
| regular expression on the URL | 6.2 (132×) | 407 (2.0×) | 410 (2.0×) | 820 |
| top 20 of 250,000 hosts | 27 (25×) | 220 (3.1×) | 133 (5.2×) | 687 |
| distinct hosts in one language | 18 (30×) | 85 (6.2×) | 72 (7.4×) | 531 |
| exact median size in one language | 21 (**17×, a miss**) | 140 (2.6×) | 137 (2.6×) | 358 |

A new mean pays for [summing its doubles exactly](../docs/internals/sample-store.md), and a median for its two rounds.

Not counted above: the gateway's planning and its last step. The replica also spends about 0.1 CPU-seconds a minute applying the changes
and 0.3 folding them. A moving window is scanned again every 20 to 40 minutes, and a median's second round whenever the median has moved by a
few percent. ClickHouse's inserts and merges are not counted either. Over several shards a top list takes two rounds too.

**Bytes a sampled row** (target 150). A new sample of a million of `workload`'s crawl rows takes 147 bytes a row on disk, and
DuckDB caches it in that form. Under churn it **misses**: replaced rows stay until a quarter of a row group is dead. After 2.7 million mutations
of 4 million rows, at 3% a minute, one replica's files took **196** bytes a row, 170 of them in use. Changes of the last few minutes and kept
results come on top, within the budgets in [settings.md](../docs/settings.md#sample-servers).

## What failures cost

```sh
bench/failures --rows 200000 --warm-up-seconds 12 --phase-seconds 5 --probe-millis 0
```

Six tablet servers take 20,000 single mutations a second while 100 analysts read a 1% sample. A 100% sample is added under
load, so from then on every mutation is a sample mutation, ten times as many as in the slice. Every run passed `check`.

These are three runs of commit 285adcf on the slice's quiet machine: the middle one, and the range, in milliseconds. The table
is small, the sample servers are not held to two cores, and a phase has only about 80 answers, so its p99 age is its worst.

| phase | write p99 | worst answer age | failed reads | target |
| --- | --- | --- | --- | --- |
| no fault, 1% sample only | 9 (8–23) | 128 (120–135) | 0 | |
| no fault | 12 (11–25) | 146 (128–175) | 0 | |
| backfill of 100%, which took 2.0 s (1.8–2.2) | 38 (31–41) | 183 (178–237) | 0 | none at this rate |
| one sample replica paused | 11 (9–23) | 165 (148–348) | 0 | no failed read, age within 2 times: met, in one run barely |
| one sample replica killed | 17 (9–21) | 149 (138–186) | 0 | the same: met |
| tablet server killed; the slowest write took 971 (913–979) | 606 (598–643) | 520 (473–528) | 0 | writes in 2 s, age 3 s: met |
| both replicas paused for 30 s | 17 (10–22) | | all refused | write p99 within 1.2 times: met in two runs, and **missed** in one, at 1.5 |
| from their return until answers are under 500 ms old: 2.7 s (2.4–2.9) | 47 (29–70) | | refused or marked | 3 s: met |

A sample server stores a long queue of changes on all its cores, so catching up is bound by the cores that it and the tablet servers have free. For those
seconds it also **raises write p99 two to six times**. `tablet.forward_catch_up_bytes_per_second` trades one for the other.

On the full slice, the stage `crash` kills a tablet server and starts it again 10 s later. In one run no answer was missed, the
oldest was 864 ms old, and the slowest write took 942 ms. After the restart the slowest took 71 ms.

![Worst answer age and write p99 for each second across a crash](images/slice-crash.svg)
