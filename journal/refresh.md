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
| where the totals live | Java's heap. DuckDB. | DuckDB, so that grouping, sums and the finishing SQL have one implementation. This is the choice to revisit; see below. |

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

So the floor is about 5 ms for each shard, and it is planning. Below that lies evaluating the common filters and totals in
Java, which would be a second query engine to keep exact.

**One queue was enough.** Queries took turns by arrival, so a panel on the smallest sample waited behind scans of the
largest: in an overloaded run all three samples had the same answer age, 3.0 s at p50. Scans now have their own queue.

## What is still slow

- A panel with very many groups is added up again on each refresh.
- A new panel that runs a regular expression on every URL gains little on ClickHouse, since both spend their time matching.
- After a restart every panel is new. For the first minute the sample servers do the work of re-scanning.

## How we know that it is exact

`ShardHistoryTest` compares each answer with a plain query over a model that keeps every version, through snapshots, folds,
restarts, rebuilt bands, narrowed key ranges, earlier watermarks and windows that jump. It found no fault in 200 histories.
It does catch totals used from below a floor, changes kept through a snapshot, a removed extreme that is trusted, and an
error from a deleted row, each planted on purpose. The benchmark also compares every answer with ClickHouse's.
