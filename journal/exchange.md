# Merging large results on the sample servers

## The problem

On twenty shards a new count of 100 million riders took a gateway 4.1 s, and each of 36 gateways would build and keep its own 600 MB. A top list of repeated values, with a `HAVING` and a `min` of text,
ran for over 60 s on ten million rows. `EXPLAIN` shows why rounds do not help it: its check of bias adds up *all* the groups. So whatever replaces the gateway must run the checks too.

## Options

None but the last was built. The reasons are arithmetic, not measurements.

| option | why not, or why |
| --- | --- |
| Compressed bitmaps for dense ids | 12.5 MB a shard instead of 45. But the estimator needs the values seen once, twice and thrice, in seven subsets, and a delete needs a count. It serves no uuid, text or group, and 250 MB would still meet on each gateway. |
| One gateway for each dear shape | One build, but still 4 s on one machine, behind one link. |
| Sketches | Not exact. |
| Shards scan once, and send each owner its slice of the kept pages | The least CPU. But groups have no partitions, a result that a shard cannot keep needs a shared spill, and a stand-in replica must scan everything to serve one owner. It also needs a second protocol of differences. |
| Owners by rendezvous hashing over servers | 16 partitions on 20 servers put three on some. And with each server stopped a tenth of the time, a sixth of the panels would find both owners of some partition stopped, beside those that find both replicas of a shard so. |
| **A partition is a filter, and belongs to the replicas of a shard** | Shards learn one function. An owner is the gateway's own code, so differences, hedging and failover came free. A lost partition costs one partition's scan, on either replica. The price is a pass over the rows for each partition. |

For groups, the owner runs a part of the final step. Planning that part beforehand would have computed all nine variants of every check. So the finished queries are split, each as a variant sees it, and equal parts are asked for once.

## The roofline

For 150 million values on twenty servers of 8 cores, with 10 Gbit links:

| | floor | now |
| --- | --- | --- |
| bytes a value | about 1, as gaps between sorted ids | about 5, as [before](counted-values.md) |
| CPU a counted row, shard and owner together | 20 ns: one overlapped miss on each | 200 ns with one partition, and 290 with 16 (below) |
| a new count | 0.3 s | By those figures 0.3 s of CPU for 230 million rows and 0.1 s on the wire, with 8 owners. Not measured by itself. |
| a refresh | one pass over the changes | one for each partition |

## What partitions cost

One process with the real executor and no network, on shared cores. These are milliseconds of CPU without the compilers and the collector, in the last two of four to six rounds.

| | partitions | new | repeat | bytes to the gateway, new |
| --- | --- | --- | --- | --- |
| a distinct count of 1.9 million rows, on one shard; 6,000 changes | 1 | 384, 386 | 12 to 17 | |
| | 16 | 556, 548 | 77 to 107 | |
| a top list of a million rows' riders with a `min`, on 16 shards; 3,000 changes | the gateway alone | 648, 767 | 46 to 126 | 8,042 kB |
| | 8 | 1,047, 1,102 | 149 to 264 | 173 kB |
| | 32 | 1,624, 1,589 | 654 to 752 | 184 kB |

A pass costs a build about 6 ns a row, mostly for reading the column through its checksums. In a refresh, finding the changed and crossing rows is repeated for each partition, and the profile is flat.

## In a cluster

`bench/large-results.py --exchange-values 80000 --timeout 20`, once, with the exchange as in 5dcf63c9 and before hedges took milliseconds. It had 32 million rows in 16 shards, on four servers of 4 cores and 12 GB. The gateways shared 16 other cores, and the one that merged by itself had 20 GB.
The setting was scaled with the rows, which gave 16 partitions by value and 32 by key. The ways took turns. The host kept the cores waiting for 15% of their CPU time. Times are milliseconds, in the order of the rounds, and a repeat follows a rewrite of 0.3% of the rows.

| panel | way | new | first repeat | second repeat |
| --- | --- | --- | --- | --- |
| distinct riders, 180 days | owners | 4,532; 2,624; 2,171; 2,919 | 467; 217; 229; 216 | 295; 237; 256; 248 |
| | gateway | 2,699; 871; 1,130; 1,276 | 189; 147; 46; 71 | 109; 90; 61; 78 |
| the same by week | owners | 2,602 | 300 | 248 |
| | gateway | 1,393 | 193 | 49 |
| distinct texts, 180 days | owners | 3,763; 1,910 | 221; 92 | 319; 143 |
| | gateway | 2,887; 3,782 | 50; 79 | 37; 38 |
| repeated texts with a `min`, 10.7 million rows | owners | 12,528; 6,904; 5,341 | 2,606; 1,190; 1,464 | 875; 744; 589 |
| | gateway | 14,447; over 20,000 | 4,090 | 56 |
| riders by a difference of sums, likewise | owners | 2,223; 1,679 | 588; 639 | 386; 501 |
| | gateway | 4,429; 3,296 | 530; 837 | 26; 272 |
| riders by their number of trips, likewise | owners | 4,348; 2,142 | 1,653; 1,169 | 518; 446 |
| | gateway | 5,539; 3,708 | 2,381; 7,808 | 1,111; 2,762 |

All 12 answers that both ways gave at one watermark were equal. The run's time ended before its pauses and its kill.

**So owners win on new groups, by 1.15 to over 2.9 times, and lose on distinct ids and on most repeats, at this size.** Neither way meets 1 s, and owners miss 100 ms. The set-up is hard on them: the gateway had as many cores as all the servers together,
a fifth of the values of the full size, and no network, and each core of a server had eight times the requests that it has among twenty. It also has no second gateway, whose builds are what owners save.
The 2.2 s of a new count are not explained: by the table above its CPU is 0.5 s.

Two changes followed, and **neither was timed in a cluster,** not even in the run below. There are now at most 8 partitions by value, and those by key are four times as large. And a shard gives up sooner, as the third guess below says.

## At full size

These are all the runs of `active_riders` in one gateway's recordings of [400 million rows on twenty machines](where-the-time-goes.md), under 300 analysts. New and repeated runs are mixed, as are the windows. Each line is one run of the cluster,
and the second has all of this round's other changes too, so the difference is not the exchange's alone.

| | first minute: runs; median; over 1 s; worst | the next two or three minutes |
| --- | --- | --- |
| before (624cb35c) | 26; 186 ms; 7; 4.2 s | 48; 58 ms; 4; 12.6 s |
| with up to 16 owners (c3f01f4a) | 24; 221 ms; 4; 4.4 s | 39; 94 ms; 1; 1.2 s |

The tail fell, and the typical run rose, as the cost of a refresh predicts.

## Wrong guesses

- **That a pass costs next to nothing.** That holds for a build. But a refresh is mostly the pass, so 16 partitions made it six times as dear.
- **That measuring first was free.** One bucket's scan and round trip came before every new distinct count, and would have come before every top list. Now shards give up on a large read instead.
- **That they could tell so by a thread's bytes.** Eight threads share ten million values, so by arithmetic the scan was nearly over. They now go by whether the first quarter of a million pairs repeat.
- **That an owner may always fetch what the shards keep.** In the first minute on 400 million rows, one server's recording showed it pulling a megabyte from most shards while others failed the request, again and again. The likely cause is hedges that reached owners which kept nothing. Such an owner now declines at once.
  It also used to give up after waiting 500 ms for another query's build, which can fail the rerun that makes a slow answer fresh.

## Choosing by cost

A gateway merged 100 million values in 4.1 s, which is 40 ns each, and a million groups with their final step in 650 ms (the first table). So a group costs as much as 16 values, and had been weighed as two.
At full size, a new read took owners 480 ms in one traced run: 60 until the shards gave up, 80 to measure, 250 for the owners, and 90 for the rest of the query. Their refreshes took 30 to 60 ms, against 5 to 10 for the rest.

The limit for values is therefore 8 million, which a gateway merges in a third of a second. That for groups stays at half a million. The owners of all a query's counts and its other aggregates are now asked in one round.
**This is arithmetic on earlier runs.** Neither change has been timed, nor has a new count of 100 million values on shards that keep nothing.

## What stands in the way

- **A refresh repeats its pass for each partition.** The remedy is for a shard to compute one difference of the whole fragment, with the bucket as one more key, and keep it for the moment in which all the owners ask.
- Groups with an extreme are also kept by their shards, and an owner has 4 bytes for each of its groups and each shard. 100 million groups do not fit, and are built again at each refresh.
- A stand-in is cold at the first pause that it covers, which then costs a partition's merge.
- Joins, windows and subqueries over all the groups still bring them to the gateway, and so does a distinct count in over 20,000 groups that are all listed.
