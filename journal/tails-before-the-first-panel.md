# Tails before the first panel, and dashboards under `best`

## The problem

On 20 million changing rows and overloaded cores, [88% of a dashboard's panels were refused](unseen-questions-and-superset.md#what-a-dashboard-costs-under-best), mostly for a scan of outliers that had not ended after four minutes.
`STAGES=reshaped SIZE=small CORPUS=bench/grocery-sales bench/dashboards --best --analysts 100` shows the same on 4 million rows and 8 cores. At 91271f74 it refused 92%, and 836 of the 1,276 refusals were for the scan.

## The causes

| suspect | finding |
| --- | --- |
| The scan is starved | **The main cause.** Its threads had niceness 8, or a sixth of another thread's share, while the panels that waited for them had the usual priority. A minute after the first sum, 7 of 12 tablets were done. |
| It starts again | **Also true.** A tablet was one task, and a merge threw it away while it went on holding its thread. A large merge is a step for each 3 MB, so that tablet's scan could not end before the merge had. So did 128 MB of writes during the scan, by reading. |
| Tails are dropped | **In three ways:** by an added column, by a day without a question, and by a restart of all replicas. |
| Nothing begins before the first sum | This is what a customer would have met. With 67 million rows a server, no priority makes that scan short enough to wait for. |
| Columns are scanned one by one; a limit on their number | No. One pass serves all. |

## What to show meanwhile

| option | verdict |
| --- | --- |
| The sum, with an interval from halves or from the sample alone | It is the gate's planted bug `HALVES_IN_PLACE_OF_TAILS`. |
| The tails of the tablets that are done | The outliers may all be in another. |
| Let the panel wait | For a minute or more, which tools do not. |
| Scan when a session connects to `best` | A saved dashboard asks in the same second. And it would scan 50 tables for the sake of one. |
| Scan every sampled table | A tail takes up to 2 MB for each column and replica, which is more than a small table is worth. Those are scanned within a panel's patience anyway. |
| Store the tails | It alone would cover the minutes after a restart of the whole cluster. It still needs [a new format](tails-on-every-replica.md#options). |
| **A server keeps the tails of each sampled table of which it stores 256 MB** | Chosen. The scan begins with `create_sample`, or as the table grows, and again by itself after a restart. The largest tables come first, within an eighth of the heap. |

A scan now goes in pieces of 32 MB. Each has its own view and its own queue of changes, and replaces its keys' rows in a tail that is followed from the start. A copy from another replica is a piece too, and so are a merge's keys,
which had a path of their own. Pieces have the usual priority once a gateway has asked for what they lack. After an added column the old tail serves the old columns.

`TailScansTest` has a case for the merges, the restart and the column, and each fails on 91271f74. The priority has no test.

**The price** is that every replica of a large sampled table follows its writes, whether or not anyone asks for bounds. `workload` wrote 120,000 mutations in 40 s to three replicas, once with `tablet.tail_table_bytes` at 1 and once at 1000GB.
The threads that fold took 5.6 µs a mutation in all, or 1.9% of the tablet servers' CPU. That CPU was 35.3 s with tails and 35.7 s without, on crowded cores. Imports were not measured, and nor was the tails' memory.
A large commit on such a table now always waits for its rows to be shown to the tails, as it did only once they had been asked for.

## Dashboards

These are 4 million rows of `grocery-sales` in two shards, with one replica a tablet, 200 writes a second and large scans refused. Every few seconds a tablet moves, merges and splits. **Each line is one run, and no answer was checked.**
All nodes start cold on 8 cores, so the compilers compete with the work, and the merges alone keep two cores busy. The targets' conditions are not met, and neither are the targets.

| 100 analysts, 90 s | all tablets scanned after | refused | of those, for the scan | misses |
| --- | --- | --- | --- | --- |
| 91271f74 | 110 s | 92% | 836 | 45 |
| pieces and priority (289715f5, with the table below the size that is kept unasked) | 30 s | 63% | 104 | 207 |

The misses rose because sums that had been refused were now computed, and the gateways could not keep up. So the next runs have 30 analysts. Each has a minute under `best`, one at the largest rate, and another under `best`.

| | first minute: refused for the scan; misses | third: misses; refused; dashboard p50; p99; gateways' CPU | fixed rate: p50; p99; CPU |
| --- | --- | --- | --- |
| 289715f5 | 119 of 309; 21 | 17; 56%; 31 s; 41 s; 107 s | 0.7 s; 2.7 s; 32 s |
| the first rate by the table, and tails kept from 25 MB | 78; 6 | 0; 59%; 3.6 s; 14 s; 62 s | 0.7 s; 2.2 s; 30 s |
| all changes, and one core a sample server in place of two | 0; 1 | 0; 54%; 1.2 s; 5.0 s; 47 s | 0.4 s; 1.0 s; 25 s |

The fixed rate had no miss, and refused 1%. In the second line, the unasked scan finished no tablet in its first 50 s, on four cores that were full of compilers. The last line's gain is mostly from the other division of the cores.
Its first minute still had a p99 of 40 s.

One connection on idle cores shows why. A panel under `best` took a gateway 700 ms of CPU in the first round of 40, 217 in the second, and 33 to 97 from the eighth on. At a fixed rate it took 28 to 46. Planning was 45% of the profile.

| change | gain, by itself |
| --- | --- |
| A panel of a new family skips the rates that at most an eighth of its table's last new panels could use | The second line's third minute, in which keeping tails unasked plays no part. Rates that were tried in vain had been over half of the gateways' work. |
| An exact `min` or `max` is its own bound | Power BI's `count(DISTINCT x) + max(CASE WHEN x IS NULL THEN 1 ELSE 0 END)` went from always refused to answered in 20 of 20. It is one panel in 30 there. The gate has three new cases of it. |
| A projection no longer searches all the tree below it for a volatile call | It was 3% of the profile. Not timed. |
| A tail finds a cell's column in an array, and skips empty sets | A change to 12 numeric columns takes 1.4 µs, from 2.1 to 2.5, in one warm thread. |

The skip can add a seventh to the shards' first scans, and a panel's first answer may come from a larger sample than it needs. Its next refresh steps down.
It was first made for `auto` too, where four tests of the smallest sample then failed, so only `best` has it.
A rule by the samples' sizes alone would have learnt nothing first, but would have given every small table its largest sample.

## Superset's three charts

With one language in 200, [three of nine charts are refused](unseen-questions-and-superset.md#superset). A simulation drew 100,000 such rows by the laws of `pages.sql`, sampled them 40 times, and showed every cell. The gate allows 2.5% of shown figures to miss.

| cells that are over 25% off | at 10%, as in the benchmark | at 20% | at 50% |
| --- | --- | --- | --- |
| top ten hosts | 14%, and two of the ten are the wrong hosts | 3% | none |
| 5xx rate a day | 73%, and a fifth of the days show 0 | 58% | 31% |
| 95th percentile a day | 4.3% | 0.6% | none |

So all three refusals are right, and nothing was changed. The percentile comes nearest, but even a normal interval with the true spread is within 25% on only 31% of the days, where the target wants 90%.

## What is left

- **Over half of these panels are refused.** Of 156, 66 are too rough on 4 million sampled rows, 33 have no bound, 33 are picks that an absent group could change, and 24 are lists or extremes. Among those without a bound, sums of sums that are joined to a dimension in between should have one.
- Power BI's count is still refused where the sample has no NULL but the column may, since that maximum is then not known to be exact.
- A cold gateway is ten times as slow under `best`. Its rehearsal runs only at a fixed rate.
- Sums are refused while the scan runs after `create_sample` on a loaded table, or after a restart of all replicas. That was not timed at 67 million rows a server.
- A tablet with one replica can move before its new server has copied the tails, and is then scanned again. A scan that is half done is not copied.
- One run refused 3 of 298 panels for the scan after it had ended. That was not traced. It may be such a move, or two merges that each overtook the panel's watermark.
