# Refresh against re-scan

## The problem

With every panel scanned, the slice did not work: 300 analysts saturated the two sample servers, and answers went past the
10 s staleness limit. A minute changes 0.3% of the full-size table's rows, so nearly all of that work repeats the minute before.
The prototype refreshed a count in 3.7 ms against 144 ms, but a moving window only in 75 ms against 140, since it scanned
the base again for the rows that had left the window (prototype figures).

## What was built

For each shape, a DuckDB table of signed totals. A refresh is two statements: append the totals of the changes, and add up.

| question | options | choice |
| --- | --- | --- |
| moving windows | Round the bounds (not exact). Scan the edge again (75 ms). Keep rows near the ends by their exact time. | The last. A 24-hour window refreshes for little more than a panel without one, and is scanned again every 20 to 40 minutes. |
| sums of doubles | Subtract and accept drift. Track an error bound. Always scan. Cut each value into integers. | Three 62-bit integers. With a bound, a group left with only 0.1 could still show 0.09999999999999998. The cut makes a first scan about 30% dearer. |
| minimum and maximum | Always scan. Keep the extremes of the added and of the removed rows. | The second, with a scan when they meet. A maximum that many rows share is scanned almost every time. |
| when to keep | On the second sight. On the first. | The first. It makes a new panel 0 to 30% dearer, but the second sight would scan all 3,000 panels twice after a restart. |
| when memory is spent | Evict the least recent. Admit nothing. | Admit nothing. Dashboards cycle, so the least recent is the next one due. |
| where the totals live | Java's heap. DuckDB. | DuckDB, so that grouping, sums and the finishing SQL have one implementation. Small results have since moved to the heap; see below. |

Only the chosen options were built. `sample.reuse=off` keeps the re-scan in the product, and the tag `baseline` has the
version that scanned every query with a join. The figures are in [performance.md](../docs/performance.md).

## Wrong guesses

**We expected a refresh to cost about what its rows cost.** On a sample of 50,000 rows, with 150 changes, it still took 7 to
16 ms. DuckDB spent 1.1 ms parsing the 800 characters of one statement, and 2.2 ms more planning and starting it.

| tried, on a loaded machine | CPU ms for a refresh, or for its first statement |
| --- | --- |
| shorter SQL: timestamp literals, fewer parentheses | count 7.1 to 5.1; window 10.8 to 8.5; mean of doubles 16.3 to 9.5 (with simpler arithmetic) |
| a prepared statement | 3.4 to 2.2; not kept, as it needs a connection for each shape |
| no optimizer | 3.4 to 2.5; not kept, as it is a setting of the whole engine |
| one table of changes for all bands | 8.0 to 4.1 |
| one thread instead of two, 2 million rows, 3% churn | count 17 to 12; top hosts 53 to 31 |
| joining the changes to 250,000 groups instead of grouping all again | top hosts 64 to 43; nothing for distinct hosts or the median |

That left about 5 ms for each shard, nearly all planning. Below that lies evaluating the common filters and totals in
Java, which would be a second query engine to keep exact.

**One queue was enough.** Queries took turns by arrival, so a panel on the smallest sample waited behind scans of the
largest: in an overloaded run all three samples had the same answer age, 3.0 s at p50. Scans now have their own queue.

## Fewer statements

On the slice a request to a shard still cost 10 ms. We profiled a copy of it that gives the sample servers the same work for a tenth of the
source: 4 million rows, samples of 100%, 10% and 1%, and 2,000 mutations a second. Inside a statement nothing stood out: parsing took a quarter,
and binding, optimizing and running about a fifth each. So the way to gain was to run fewer.

| found | done |
| --- | --- |
| The statement that adds the cells up cost 3 ms, often for ten rows. | Up to 1 MB of counts and exact sums is kept in Java's heap, and a refresh is one statement that writes nothing. Java only adds numbers; DuckDB still evaluates every expression. |
| A median's second round was scanned on 7 refreshes in 10, a quarter of the largest sample's CPU. Its stretches are part of its shape, and they move. | When the first round shows few rows, the second is the plain query, whose shape stays. Scans fell to 5 in 35. |
| Small samples skipped the largest band's changes. | [A second table](sample-store.md#a-second-table-for-the-small-bands). |
| A gateway's turns expire after a second, which admits 8 queries a second however slow the shards are. They then aged on the shards. | At most 16 slow queries of a rate run beside those whose turn it is. |
| A regular expression ran on every URL. | The gateway first searches for the words that a match must have: 479 ms to 355 for a new panel. |

Old and new alternated on one loaded table, each after a restart and 70 s of warm-up. The machine's load average was 55 to 210, so the latencies say
little, and in all but one run the backlog of the warm-up reached into the measurement. These six runs shared a seed and were not checked.

| | new | old | new | old | new | old |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| sample servers' CPU for 3,000 queries in one second, s | 45 | 61 | 39 | 64 | 45 | 76 |
| time for them, s | 19 | 25 | 15 | 34 | 23 | 38 |
| sample servers' CPU in 45 s of ordinary load, s | 71 | 105 | 54 | 88 | 69 | 135 |
| answer age p99 of the smallest sample, ms | 307 | 2,523 | 243 | 705 | 467 | 4,915 |
| the same of the largest | 6,193 | 2,474 | 285 | 815 | 6,193 | 3,670 |

**A wrong guess** shows in the last line. "New" ran scans at a low priority, to keep them out of the refreshes' way. While every panel was new, the
refreshes and small scans then left them almost nothing, and they aged in their queue. Scans have their full share again, and only folds, snapshots
and audits give way; the other version is commit 8f4522b. One run after that, with a new seed and a load average near 40, had answer ages of 192,
209 and 256 ms at p99, no refusal in its warm-up, and passed `check`. The burst took 16 s there, against the target's 10.

Also tried, with no gain beyond the noise: sixteen optimizer passes off, no statistics propagation, no join ordering, and a larger thread cache in
`malloc`. Grouping by the sign instead of multiplying by it saved about 0.5 ms of 3.3, and was not built.

## Smaller statements

The burst still took 16 s. We cut the copy of the slice in half, to one sample server on two cores and 150 analysts, and it took 15 s there too.
A profile with native frames gave parsing and planning a third of the server's CPU, and the refreshes' scans of rows 6%.

| one refresh of 2,000 changes, one thread, the best of four means | ms |
| --- | --- |
| as it was: two subqueries, and the sign multiplied in | 2.3 |
| the same, prepared | 1.6 |
| flat, with plain aggregates, grouped by the sign | 1.4 |
| the same as a macro; prepared | 1.3; 0.8 |
| flat, listing the rows for Java to add | 0.7 |

DuckDB binds and plans a prepared statement again whenever it reads a table, so preparing saves only the parser, and it needs a connection for each shape.
Listing gives as much without one. A shape lists its changes when its own history predicts at most 500, and groups them after all if it finds 2,000.

| found | done |
| --- | --- |
| Both rounds of a top list and the first of a quantile carried finishing SQL, which kept their cells in tables. | They name what they want in a `cut`, which Java can apply. A top list's second round takes no statement. |
| Each refresh copied all of a shape's heap cells. | They change in place, and a window's move touches only the times that it passes. The limit went from 1 MB to 8. |
| The cores were a tenth idle even with one server. | Two more slots than cores, since a slot is handed on through the loop. The server then used 2.0 cores. |
| Both shards of a popular panel could choose the same server. | They take the servers in turn. This is reasoned, not measured: the copy has one server. |

Old and new alternated on one table, each after a restart and two bursts of warm-up, with 48 s between bursts. The machine's load average was 48 to 94,
and the last pair shows how much its speed varied. The runs shared a seed, and passed `check` together, with 46,058 answers.

| | new | old | new | old | new | old |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| dashboard time p99, s | 7.5 | 14.7 | 7.9 | 11.7 | 7.2 | 8.4 |
| the sample server's CPU in 25 s, s | 21 | 27 | 19 | 25 | 19 | 19 |
| answer age p99 of the worst sample, ms | 416 | 913 | 494 | 836 | 395 | 457 |
| ten panels written afterwards, on three samples: its CPU for a round, compiling included, ms | 749 | 1,003 | 652 | 1,109 | 631 | 771 |

Those ten panels also gave the same rows as scans at the same watermark.

Not built: sharing one statement among analysts with the same panel. Three quarters of the workload's repeated panels may be duplicates (an estimate), but they arrive over
seconds, and a later one may not be given an earlier watermark. `gateway.sample_queries_at_once` stayed at 8: the shards' cores are full with it, and more would only age on them.

## Many groups

| top 20 of 250,000 hosts, CPU ms, one run each | new | repeated |
| --- | ---: | ---: |
| a table, joined whole with its later cells | 165 | 47 |
| on the heap (commit 5cbcb9f) | 479 | 49 |
| a table, with a bar that groups must reach, found at each refresh (commit 1b06523) | 210 | 35 |
| the same, with the bar remembered and lowered by each refresh's largest move | 222 | 29 |

**A wrong guess** was that the heap would win at any size. A row costs about a microsecond to bring into Java, and walking a large hash map
is as slow as DuckDB's join. So the heap stops near 40,000 groups. To learn the number without scanning twice, a large scan leaves its cells in a temporary
table. That costs a new panel about 5 ms, and one with very many groups a second grouping, which is the rise in the first column.

`bench-panels` used to send hand-written partial queries. Its median was one round over all the values, which no gateway sends for that many rows.
It now plans SQL as a gateway does, so most of the median's gain, from 59 ms to about 20, is a correction of the benchmark.

## Sums of doubles

On 500,000 rows a plain sum took 5 ms and the three limbs 20. Rounding gave limbs of either sign, and truncating instead took that to 15, and a projection of
its own for the range check to 13. Narrower limbs, and computing the last only for small values, gained nothing. Leaving a limb out would save about a seventh, and
would need a second scan for the data that it does not fit. Keeping nothing until a panel is seen twice would meet the target for new panels, but only by scanning every
repeated one twice, so it was not built.

## What is still slow

- A median on one shard is three statements, and its last has window functions. Those were an eighth of the burst, with the other finishing SQL.
- Distinct counts with very many values are added up again on each refresh, as are top lists with a window, or whose sums meet a NULL.
- After a restart every panel is new. A burst of only new panels took 24 to 27 s before and after these changes, most of it in scans.
  In the first run above the server was also catching up after a stop, and it took 41 s, with refusals.

## How we know that it is exact

`ShardHistoryTest` compares each answer with a plain query over a model that keeps every version, through snapshots, folds,
restarts, rebuilt bands, narrowed key ranges, earlier watermarks and windows that jump. It found no fault in 200 histories.
It does catch totals used from below a floor, changes kept through a snapshot, a removed extreme that is trusted, and an
error from a deleted row, each planted on purpose. `RefreshTest` caught planted faults in the ties of a top list, in its bar, and in a window's edges. The benchmark also compares every answer with ClickHouse's.
