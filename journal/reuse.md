# Kept groups as a cache

## The problem

A scan of 20M rows at 2 to 5 ns a row is still 40 to 100 ms of CPU, and dashboards repeat their panels every minute. The
[earlier refresh](refresh.md) was what made a panel usable at all, so a shape that it missed collapsed the shard. It also kept a cell for each
distinct time near a window's ends, 2 to 14 MB a window on a log, and evicted nothing. Now reuse only has to save CPU, and may give up at any time.

## Options

| option | verdict |
| --- | --- |
| A result for each block | Not built. A minute's changes touch every block, so each result would need rows taken out anyway, and there are 320 of them to merge. |
| A result for each slice of time | Not built. It multiplies the groups by the slices, and still scans the slices at the edges. |
| One result, plus the changes, plus the window's edges | Built. It is the scan's own state and kernels, with a method to remove rows. Keeping it costs the first query nothing, so every aggregate is kept at first sight, and the second round of a top list reads no rows. |

| question | choice |
| --- | --- |
| sums of floats | Each sum carries its rounding error, in scans too. Removing 0.2 from 0.1 + 0.2 then leaves 0.1. If what was removed outweighs the sum a million times, or was not finite, the query scans. Three integers for each sum, as before, would need no such rule, but every scan would pay for cutting its values. |
| extremes | Each has a count of the rows that hold it, so `bool_or` or a capped value survives deletions. When the count reaches 0 the whole query scans. Scanning for only that group would read the same columns. |
| errors | Changes are applied within the old window, so a row may be added only to be removed. If any row fails, a scan decides. |
| eviction | Caffeine's, by frequency. Dashboards cycle, which is the worst case for evicting the least recent. |

## What each change gained by itself

4.1M rows in 64 blocks, of which 0.3% are updated between two queries, at random, while a window of 30 days moves by a minute. CPU ms on one thread,
the median of 70 repeats, at a load average of 50 to 80 on 32 cores.

| query | scan | kept, edges scanned | kept, edges by index |
| --- | --: | --: | --: |
| count in the window | 7.2 | 6.3 | 1.7 |
| count by day and language in the window | 17 | 8.5 | 3.1 |
| count, sum and maximum | 9 to 15 | | 1.5 |
| count by two small columns | 20 | | 2.4 |
| five aggregates by language | 54 to 80 | | 4.5 |

**Without the index, reuse was nearly worthless for a window on unordered times.** Finding the few rows at the edges read the whole
column, which is most of a cheap scan. The index sorts a block's rows into 4,096 even buckets of time, in two passes. Logs need none, as
their blocks' bounds rule out all but one or two.

## The miss

The aim was 2 ms at 20M rows. A removed row costs a cache miss for each column, about 60 to 180 ns a changed row in all on this busy machine, and a full
shard has 120,000 of those a minute. So expect 5 to 20 ms for a table that is updated at random. A large result costs more to write than to refresh: 100,000 groups took over 40 ms.
Keeping a copy of removed rows side by side, as the signed rows of the earlier store were, would remove the misses. It was not built.
