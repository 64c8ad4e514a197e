# Counting values and merging groups by partition

## The problem

[Standing results](standing-results.md) made repeats cheap and first runs dear. A distinct count or a percentile kept a hash table of pairs of a group and a value on each shard, and another on each gateway.
That cost a cache miss for each row, and 24 to 64 bytes for each pair. The tables of a scan's threads, and then those of the shards, were merged on one thread. With very many groups, that
merge was 45% of a shard's profile, and a gateway spent 95 ns on finding each group. On 20 million rows, gateways held 5 to 6 GB of results.

## Options

| option | outcome |
| --- | --- |
| Cut the pairs by hash, count each partition in a table that fits the cache, and pack it | Chosen. A packed id takes about 5 bytes, and a uuid 18. |
| On a shard, keep only the pages that it sends: the scan's, and each refresh's changes | Chosen. A second gateway is sent them as they lie. |
| On a gateway, freeze a table without its free slots, and keep later changes in a small one | Chosen. |
| Number many groups a partition at a time, on spare cores, and build the hash table at the first repeat | Chosen. A query that never returns never pays for the table. |
| Keep the gateway's arrays for dense ids beside all that | Removed, to have one form. Few groups of dense ids now take more memory and CPU: see viewers by week. |
| Skip the last summing of a scan's pairs | Wrong: that pass also renumbers each thread's groups. Comparing the answers with the old build's caught it. |
| Transparent huge pages | No clear gain. |

## What it gained

The third corpus's tables with 10 million sampled rows, on two shards and two gateways that share 8 cores. Old and new ran alternately, twice each, and these are each run's third
set of parameters. All answers were equal. Another process used about one of the cores. The new build also has the faster scans of the same time. Times are milliseconds.

| query | first run, old | new | on a second gateway, old | new | MB on a gateway |
| --- | --- | --- | --- | --- | --- |
| distinct viewers by day | 872, 840 | 228, 300 | 306, 310 | 99, 131 | 120 → 34 |
| distinct viewers by week | 292, 267 | 212, 186 | 153, 140 | 82, 69 | 18 → 25 |
| distinct sessions (uuids) by plan | 424, 496 | 223, 352 | 415, 401 | 118, 84 | 86 → 44 |
| a median of floats | 72, 78 | 62, 65 | 39, 31 | 34, 16 | 0 |
| two percentiles of floats by platform | 345, 341 | 239, 208 | 108, 160 | 81, 101 | 23 → 22 |
| each country's top titles | 1,128, 998 | 537, 481 | 378, 416 | 182, 229 | 74 → 55 |
| the mean of each viewer's count, which ends in a refusal | 2,054, 2,420 | 1,230, 959 | 1,541, 1,378 | 671, 910 | 350 → 249 |

The packed pairs were also timed by themselves, once: viewers by day went from 1,065 to 282, sessions from 687 to 242, and percentiles by platform from 409 to 265.
The last two rows have no pairs, and show the numbering of groups together with the scans.

## What it costs

- Time is bought with CPU. Shards spent 1,050 ms on the sessions instead of 430, and 800 on viewers by week instead of 535. Viewers by day fell from 1,810 to 740, and top titles from 2,970 to 1,580.
- For a while a gateway reserved no room for its newest result. When the third 249 MB result met a full cache, it was not kept, and its repeat took 1,620 ms where the old build's took 206 and 341.
  The old build made room by dropping other results. Such a result could not be run again for a younger answer either. So two fifths of the cache now go first to the results that were just used, the latest first, as on shards. That was not timed again.

## Distance from the roofline

| kind | roofline | now |
| --- | --- | --- |
| a counted value, on a shard | 10 ns, one overlapped cache miss | 74 ns for each row of the sample, with its filter and key |
| a group of a two-level aggregate | 100 ns on a gateway | The gateway's CPU fell only from 1,680 to 1,390 ms. Its profile is flat: each group has 28 columns for the checks, and the final step has one thread. |
| percentiles of floats by group | 160 ms, their time before results were kept, in an earlier measurement | About 220. Each group is still sent the values of all the groups' stretches. |

Neither the dashboards' p99 nor 2 GB heaps were measured with this change alone.
