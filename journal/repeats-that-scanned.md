# Repeats that still scanned, or fetched every row

## The problem

After [moving times](moving-times.md), a repeat of most panels cost only its changes. A dashboard waits for its slowest panel, though, and a few shapes cost as much
each time as the first time. We wrote 24 such queries on the third corpus's tables, and later took the slow panels of the fifth. `EXPLAIN` and the counters of scans
and fallbacks showed which of three causes each had: all its rows were fetched, its parameters moved every row, or its result had been dropped.

## The rule

Turn the shape into one that is already kept, and keep nothing new. Only the chosen option of each row was built.

| shape | options | choice |
| --- | --- | --- |
| `rank() <= k` of rows | Teach shards' top rows about ties. Ask for more rows than places. | Ask for more, and again only if the last one may tie. Shards keep top rows as before. |
| a percentile of `now - ts` | Shift every counted value. Count the time to a fixed moment. | The last midnight is that moment, and the gateway adds the rest. It costs a scan a day. |
| a listed `now - ts` | Shift the copies on the shard. List `ts`. | List `ts`, and subtract on the gateway. |
| `IN`, `EXISTS`, `UNION` | | Duplicates cannot matter, so the rows are read as groups. |
| a distinct count above `unnest` or a series | Number each row's copies on the gateway, as before. Prove that they differ. | Prove it, so shards can join and count. |
| a sample joined to its own groups | Send the groups as a side. Group the rows by the join's key too. | Group them. A side of all accounts would be sent again at each refresh. |
| a result idle for over two minutes | Keep changes for longer. Refresh it unasked. | Refresh it, since longer retention costs every sample memory. As in the ski rental problem, upkeep stops once it has cost a scan, or an eighth of one for a shape that was used once. |
| `ORDER BY coalesce(sum(x), 0) DESC` | | Shards put NULL sums first, in case they lead, and so could name no real leaders. The plan now says when they cannot lead. |

The cache already evicted by CPU saved for each byte, but took every shape to come each minute. It now uses each shape's own period. The effect of that, and of idle upkeep,
was not measured on a cluster.

## What it gained

10 million sampled rows on two shards, in milliseconds. The first two rows ran alternately, twice each, with equal answers. The others are single runs on a loaded machine.

| repeat of | before | after |
| --- | --- | --- |
| `rank() <= 3` of rows by country | 767, 633 | 14, 14 |
| a median of ages by plan | 52, 59 | 14, 12 |
| `feature_flag_latency` | 755 to 775 | 137 to 239 |
| `stuck_in_sandbox` | 278 | 92 |

A repeat's roofline is a round trip and the changed rows, about a millisecond. These are 10 to 200 times that. The servers had run for about a minute, so much of their code was not yet compiled.
What is asserted is counts: `RepeatedDashboardsTest` repeats every panel of five corpora after five changes to each table, and allows no scan, no fallback, and 40 rows a read.

## What failed

**Rounds for top lists within partitions.** For each country's three largest titles, shards named their leaders of each partition, and 16 times as many if one was left in doubt.
The answers were right. But on `plays` the gateway ended up keeping all the groups anyway (55 MB either way), the repeats were no faster, and one partition in doubt is enough for that. It was removed.
A next try should fetch all the groups of only the doubtful partitions.

## What is left

| shape | repeat or first run, ms | why |
| --- | --- | --- |
| `avg() OVER (PARTITION BY …)` of rows, under an aggregate | 768 | Every row is fetched. As a join to groups, it has a side whose every row changes: 888. |
| `ntile` of rows | 421 | Every row is fetched. |
| a rolling distinct count in a correlated subquery | 1,446 | Every row is fetched. |
| a top list by two keys and a mean | 76 to 125 | Its rounds run again. |
| `revenue_by_services_used` | 1,000 to 1,800 on 4 cores | It took up to 5,300 while it fetched rows. Both reads are now groups, but the gateway still spends 1.6 to 2.5 s of CPU, and then refuses it for its thin groups. That was not profiled. |
| `throttled_upsell_leads` | 210 to 370 at the first repeat, then 30 to 85 | Not profiled. |
