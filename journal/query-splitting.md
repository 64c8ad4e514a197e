# Splitting a query between shards and the gateway

The first part is the design of the first release. [Typed fragments and states](#typed-fragments-and-states) replaced its four
aggregates, its rounds and its finishing on a lone shard.

All figures are CPU milliseconds a query, from `/proc`, with `pgbench` on one connection against a local cluster. The
table has a million rows in three shards, and about 90,000 Zipf hosts in its 50% sample. The 32-core machine was
shared, with a load average of 45–95, and the JVMs were partly cold. So each figure is one short run and is inflated:
use them to compare, not to size.

## Four mergeable aggregates

Shards know only `count`, `sum`, `min` and `max`. An average is a sum and a count. Distinct counts and percentiles become
a count for each value, one level down. So everything that a dashboard asks can be refreshed from the changes, and the
store has four cases to get right. Engine states (`EXPORT_STATE`) were ruled out by a prototype finding, that distinct
counts merge wrongly. Sketches were ruled out because an answer must be exact over the sample.

`SplitQueriesTest` compares each split query with the same query run whole, on one and on three parts, including seeded
random ones. 500 of those agreed.

## Two rounds instead of many rows

Both rounds are at one watermark, so the first may decide what the second leaves out.

| 500,000 sampled rows | one round: gateway, shards, latency | two rounds |
| --- | --- | --- |
| top 20 of 90,000 hosts | 147, 179, 185 | 32, 175, 84 |
| 90th percentile of a continuous value | 611, 219, 492 | 66, 72, 74 |
| median of a fifth of the rows, in five groups | 137, 70, 129 | 46, 67, 59 |

The wrong guess was that two rounds would always win. A request costs a shard several milliseconds however small its
sample, so below 20,000 sampled rows there is one round. Top groups save the shards little, since each round merges
their kept groups again. Asking the second round only about the groups that can still win, as a plain `IN` list, took
the shards from 175 to 133.

Distinct counts over several shards still send a row for each value: 172 ms at the gateway and 187 on the shards for
90,000 hosts, against 18 and 44 when one shard has them all and counts them itself. Shards whose ranges of values do not
overlap could count alone, but `www.example.com` does not sort like the key `com.example.www/`, so that was not built.
Sampling the values by hash would be cheap, and not exact.

## The final step

| a merge of 2 / 40 / 400 rows, in process | ms |
| --- | --- |
| temporary table and appender | 3.7 / 4.0 / 5.9 |
| `VALUES` in the query's text | 2.4 / 3.6 / 21 |

Neither is cheap beside a refresh. The first version had a lone shard run the whole rest of the query, which left the
gateway nothing to do, but sample servers have the least CPU to spare. Now a shard does that only to send fewer rows,
and the gateway merges, scales and sorts up to 5,000 rows in Java. A warm gateway then takes about 1.6 ms for a count by
language on three shards, parsing and network included, and the JIT compiler not. Expressions that would have to round,
windows and bounds still go to DuckDB, so that its arithmetic is not written twice.

## Bursts and hedging

The first version took a watermark and then queued at the shards. Under overload the wait became answer age, and at
10 s the answers were refused, although the watermark was fresh. Queries now queue at the gateway, by rate, and take
their watermark afterwards. With 3,000 queries due in one second, on samples of up to 100,000 rows and with 500 writes a
second, the last dashboard took 12 s, none was refused, and the p99 answer age was 0.47–0.66 s.

Hedging after a fixed delay would double the work of exactly such a burst, and send queries to the replica that has no
kept result for them. So a query is hedged only when its server ignores a probe for 100 ms, or has answered no query at
all for 3 s. One probe serves all the queries that wait for a server.

## What stands for what

Scaling "exactly once" is decided by a lineage for each relation, not by patterns on the query, since the faults of other
systems were scale factors lost in subqueries and joins. Cases that patterns would have missed:

- A group for each whole key, a lookup of a sampled key, and a subquery correlated on the key are complete, and must not
  be scaled.
- `small LEFT JOIN sample` has rows of two weights. `count(docs.url)` is right, and `count(*)` is refused.
- At 40%, a group of one row counts 2.5. Rounding each group before `sum(n)` is off by a fifth, so such queries round
  only at the end.

## Typed fragments and states

**The problem.** Two distinct counts in one panel took 0.2 s on one shard and over a minute on five. The plan had one
mergeable form, a row for each value of one expression, and hid the other cases by having a lone shard finish the query.
Shards also got DuckDB text, which they inspected with regular expressions, and which an executor in Java cannot run.

**The form.** A fragment is flat: conditions, steps, keys, aggregates, a cut. Sending the binder's `Relation` tree as it is
was the first idea, but every reader would have had to flatten it again. Variables are numbered by position, so equal work
is an equal value and can key a cache. Expressions travel in postfix order, because protobuf refuses to nest 100 deep. The
templates that rewrites made became named functions (`PlanFunction`). One such change lost the digits of a grouped quotient,
since a rule for calls now matched first; the comparison with PostgreSQL caught it.

Time buckets and `to_char` stay in the keys, although they could be applied to the groups afterwards. That would need the
gateway to group again, which the rounds below do not allow, and deriving such keys cheaply is the shard's job.

Measured on a million rows in three shards, with a 100% sample and a new literal each time. These are CPU ms a query, the
mean of six after four to warm up, in one run each of 162becc and 3ed3deb, at a load average of 30 to 80. The JVMs were
cold, and the figures include their compilers. The first row and the row count of each answer agreed.

| query | gateway before | after | latency before | after |
| --- | --- | --- | --- | --- |
| one distinct count, of 149,000 | 630 | 212 | 725 | 1,102 |
| two distinct counts in 19 groups | 3,468 | 433 | 4,056 | 2,371 |
| a 95th percentile | 152 | 103 | 285 | 695 |
| two percentiles in 28 groups | 1,703 | 187 | 1,455 | 913 |
| `stddev` and `corr` | 2,003 | 212 | 1,965 | 297 |
| `DISTINCT ON` | 3,642 | 98 | 2,897 | 386 |
| top 20 hosts | 75 | 112 | 79 | 202 |
| `HAVING count(*) > 500` by host | 647 | 97 | 609 | 234 |
| top 10 above `unnest` | 2,867 | 75 | 2,175 | 366 |

At 3ed3deb shards still fed all their rows to DuckDB, which is why three latencies rose. The table shows the plans' gain alone.
With the scan executor, at 56117bc, the same latencies were 185, 310, 83, 100, 68, 33, 107, 87 and 113 ms.

### Distinct counts

| option | outcome |
| --- | --- |
| group by all the counted expressions at once | always right, but about as many rows as the table; not built |
| a read for each expression, with a row for each value | kept for the source, for odd types, and for states that find no room. DuckDB merges it and can spill. |
| the engine's `hash()` as the fingerprint | not used: it is not made for 64-bit uniqueness, and may change between versions |
| half of MD5, merged in Java | chosen. A shard computes it once for each dictionary entry. |

The wrong guess was that one hash table would do. Merging a million random codes took about 100 ns an entry on the busy
machine, presumably in cache and TLB misses. Cutting each state into 256 slices first keeps the tables in the cache, and lets
slices run in parallel. Best of seven, in process, at a load average of about 100:

| shards | entries in all | one table, CPU ms | sliced, CPU ms | sliced, wall ms |
| --- | --- | --- | --- | --- |
| 2 | 1.0M | 133 | 60 | 24 |
| 2 | 2.0M | 198 | 100 | 36 |
| 20 | 1.0M | 136 | 230 | 26 |
| 20 | 6.7M | 660 | 300 | 84 |
| 20 | 20M | 1,909 | 780 | 267 |

So tens of milliseconds hold until most values are on most of 20 shards, where the 180 MB on the wire cost more than the merge.

The first memory bound was one pool for all queries. That made a cliff: three large counts at once would send the third down
the slow path, just when the gateway was busiest. Large reads now take turns instead.

A probed query needs the count in each of six halves of the sample. Counts of parts do not add up, so the gateway merges
seven times and the final query picks one by a marker.

### Quantiles

Shards count by bucket, which is a double's ordered bits shifted right, so no logarithm is taken and the edges are exact. The
gateway finds the bucket and the rank within it, and asks for the values in at most eight stretches. A crowded bucket, as for
values near 1.7e9, gets further rounds, and a bucket of one integer needs none. The stretches are shared by all the groups,
so with thousands of groups they widen and cover a good part of the rows. Bounds for each group would need a join on the
shard, and were not built.

### Moments

Sums of squares of doubles cancel, so each server sends co-moments about its own means, and the gateway moves them with
Chan's formula. The group's mean comes from a window over the parts, which keeps the final step free of lists. The means of
a constant column differ by rounding, which would give `corr` a value where it must be NULL, so the minimum and the maximum
travel too.

### Top lists

The old rounds gave up and fetched everything when the shards' last leaders were too large. There is now a middle round that
asks for all the groups with a share of the bar, and the same rounds serve `HAVING` and extremes. The last round is skipped
when every shard has already named every candidate. Distinct counts beside a top list are fetched only for the winners.
A ranking by an average has no such bound, since the shard with the best average may have only one of the group's rows.
