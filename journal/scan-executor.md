# The scan executor

## The problem

A new panel cost a shard 35 to 270 ns a row, three times plain DuckDB's price, because every statement was planned afresh and
joined to the changes. Half of all unseen panels could not be refreshed, so they paid that at every repeat. A prototype over bare
arrays took 2 to 8 ns a row, but had no NULLs, overflow, numerics, errors or keys without a dictionary.

## What was built

An interpreter over batches of 1,024 rows, in `sample.scan`. Only the chosen option of each row was built, unless it has a figure.

| question | options | choice |
| --- | --- | --- |
| filter loops | The Vector API. Several values in one `long`. | The second. The Vector API is an incubator module: every JVM needs a flag and prints a warning, and it is very slow until C2 has compiled it. Eight-byte times, which most filters test, are bound by memory either way. The two were not timed against each other. |
| NULL in conditions | A third truth value. Compile "is true" and "is false" apart. | The second. NOT moves down to the comparisons, and a condition is then only a bitmap that loses bits. |
| rows that must not fail | Carry an error mask through every kernel. Compute only for selected rows. | The second. A `CASE` branch or a `FILTER` gets a smaller selection, and conditions that compute run last, in written order. |
| overflow | Check each row. Check the batch's bounds. | Bounds, and each row only if they do not prove it. A numeric is a `long`; one that outgrows it sends the query to DuckDB, so there are no 128-bit kernels but the sum's carry. |
| groups | An array or a hash table, chosen by the plan. An array in front of the table. | The second. It needs no statistics, changes over in mid-scan, and any finer number can index it: a month is indexed by its day, and `floor(ms / 250)` by `ms`. The real key is computed once for each cell. |
| text keys across dictionaries | 128-bit fingerprints. Copy every value. Adopt the first dictionary. | The last. It is exact, and usually a code is the key as it stands. |
| time zones | Derive them in DuckDB. Java's rules. | Java's, which already fold constants. A local time has as many values as rows, so no look-up table helps. |
| moments | Welford's update. Sums around a pivot. | Sums, with the pivot moved to the mean whenever the count doubles. There is no division for each row, and rows can be removed. |
| threads | Split every query. Call helpers by the time that is left. | The second, as each helper has groups to merge. |

## What each change gained by itself

One thread, 4.1M synthetic rows in 64 blocks, CPU time, the best of seven runs with and without the change in turn. The machine had
a load average of 50 to 80 on 32 cores, and was about half as fast as when quiet: summing an array took 0.59 ns for eight bytes,
and the range test 0.64 ns a value in the cache. So trust the ratios.

| change | query | without, ns a row | with |
| --- | --- | --: | --: |
| the array in front of the hash table | count by two small columns | 20.2 | 4.9 |
| | count by day and language, in a window | 15.0 | 4.2 |
| | count and sum by 100,000 domains, all sent | 159 | 25 |
| testing values where they lie, not in vectors | a window on unordered times | 2.65 | 1.76 |
| | three languages and one status | 4.61 | 2.32 |
| loading a batch's slots before probing them | a distinct count with 150,000 pairs | 48.9 | 36.8 |
| | the same with about a million | 78.5 | 78.1 |

Under the same load a count, sum and maximum took 2.1 to 3.8 ns a row, five aggregates by language 13 to 20, a standard deviation 12 to
22, the newest 100 rows 0.6, and the newest row of each language 6 to 9.

## Wrong guesses

**We took the in-place test to be best for few rows too.** With 0.3% of a block left, each row is a cache miss, and the loop's
mispredicted branches kept those from overlapping. Listing the rows first and reading them in one tight loop took a repeated count with two
conditions from 6.25 to 3.70 ms.

**We expected late materialization to make top lists free.** 2,000 winners lie in 2,000 compressed pages for each text column, and a
listing took 325 ms at full size whatever its filter. They are now written out on all the scan threads. That was not timed by itself.

**DuckDB is not always the better judge.** The random tests found it moving a constant across a comparison and so missing an
overflow that PostgreSQL raises, and failing on the least `bigint` modulo -1, which is 0 in PostgreSQL. The executor follows PostgreSQL.

## What is left

- Distinct counts with millions of pairs cost a cache miss a row, and the threads' tables are merged by one. Partitioning by hash would mend both.
- A quantile's second round has new bounds each time, so it always scans.
- Dense batches are still read through a list of rows. The profile is flat, with the reads about a quarter of it.
- Nothing warms the kernels. In a new process the first queries took 60 to 170 ms on 4M rows, against 7 to 25 later.
