# Whole dashboards on kept results

The parts have their own pages: [standing results](standing-results.md), [the final step](final-step.md), [moving times](moving-times.md), [lanes](lanes.md), [kept plans](kept-plans.md),
[scalars](scalars-in-java.md), [text](text-in-place.md), [kernels](vector-kernels.md) and [quick ticks](tick-interval.md). This page has what only the whole system showed.

All runs are `SIZE=small SAMPLE_CORES=4 STAGES=steady bench/dashboards --rows 20000000` on a 32-core AMD EPYC virtual machine that ran nothing else: half the rows, on half the sample servers' cores.
The other nodes and the load shared 24 cores. Pairs of versions ran alternately. Answers were not checked at this size.

## The caches did not fit

Every part had been measured on 4 million rows, and looked good there. On 20 million, `third-corpus` collapsed as before. That was d5aee47a, which has standing results, lanes and kept plans, but not the new final step or text.

| | de489e6b | d5aee47a |
| --- | --- | --- |
| age p99 at 1% | 16.6; 22.7; 18.7 s | 27.7; 30.7; 28.7 s |
| age p99 at 0.01% | 2,884; 1,810; 303 ms | 232; 177; 287 ms |
| misses | 112; 522; 270 | 199; 186; 373 |
| queries that shards ran as suspects | 67; 89; 104 | none |

No profile was needed, since the counters told. Shards had scanned 10,000 times because nothing was kept, and sent changes only 4,400 times. Gateways had evicted 2,000 results. The shards' caches together held 0.4 GB.
`cluster start` gave every sample server and gateway a heap of 2 GB, on a machine of 128, and each cache is a share of the heap. They now share half of the machine.

The lesson is that lanes protect the small samples, but not a sample whose working set is over its cache: there every repeat is a build.

## The first run on unseen panels

`bench/fourth-corpus` was written by a model that had seen neither the engine nor the other folders. It ran the panels on 300,000 rows of de489e6b only to find its own mistakes.
Nobody who worked on the engine read them. The first column is their first run at size, as it was, on 043da1d9 with the larger heaps.

| | G1 | ZGC on sample servers and gateways |
| --- | --- | --- |
| misses | none | none |
| age p99 at 1% | 123; 147; 112 ms | 256; 117; 183 ms |
| age p99 at 0.1% | 87; 91; 80 ms | 105; 72; 105 ms |
| age p50 | 32; 32; 30 ms | 32; 30; 34 ms |
| dashboard p99 | 276; 438; 299 ms | 428; 270; 311 ms |
| refused as biased | 5.9; 5.4; 5.9% | 4.9; 5.5; 5.7% |
| busy cores: sample servers; gateways | 0.9 to 1.1; 0.8 | 0.8 to 1.0; 0.7 to 0.9 |
| the longest pauses of those four nodes, added up | 209 to 251 ms | 1 to 2 ms |

The set meets the targets for misses and ages, and misses those for dashboard time (250 ms) and refusals (2%).

**The collector.** The guess was that pauses of about 50 ms set the tail. ZGC removes them and gains nothing, so G1 stays. The trial was one flag in `LocalNode`.

**What the tail is.** A quarter of the shards' answers in these two minutes were still first scans, since analysts pick new filters. The slowest panel is `local_hour_heatmap`, at 110 to 160 ms in the median and up to 1.7 s.
It has not been profiled. 125 to 176 repeats scanned because their parameters had moved. Only a third of the plans were kept ones, since a shape is planned generically at its second coming on each gateway.
The sample servers are an eighth busy, so the limit is the length of single builds, not their number.

**Refusals.** Five panels have nearly all: `active_riders`, `business_accounts_pivot`, `fleets_canceling_above_average`, `demand_map` and `top_routes`. About nine in ten are on the two smaller samples.
The automatic rate would move those up, but `workload` cannot ask for it yet.

## The second unseen set, and the first run at full size

`bench/fifth-corpus` has 43 panels on an API's request traces. It was written as the fourth was, by a model that had seen neither the engine nor the other panels.
The first column is its first run as it was, on the code of e1e024f7: 40 million rows, and two sample servers of 8 cores. The second adds packed counts of values, and the wider survey of lone groups. Answers were not checked.

| | e1e024f7 | 14305839 |
| --- | --- | --- |
| misses | 4; 4; 9 | 9; 13; 10 |
| age p99 at 1% | 1,802; 1,409; 3,178 ms | 2,474; 1,188; 1,442 ms |
| age p99 at 0.01% | 175; 185; 185 ms | 210; 143; 187 ms |
| age p50 | 40; 39; 42 ms | 44; 40; 39 ms |
| dashboard p99 | 35; 34; 40 s | 40 s, which is the client's timeout |
| refused as biased | 10.7; 9.5; 10.5% | 9.5; 10.2; 10.1% |
| busy cores: sample servers; gateways | 2.7 to 2.9; 6.2 to 6.3 | 2.5 to 3.3; 6.2 to 7.8 |

So the fourth set had been lucky. Most panels took under 100 ms in the median, and three set the tail. `revenue_by_services_used` joins a sample to its own groups with `IS NOT DISTINCT FROM`, and had nearly all the misses.
`feature_flag_latency` has a distinct count and percentiles over an unnested array, and took up to 20 s. `hottest_uncached_paths` ranks nearly unique paths, and took up to 17 s.

Six panels have nine tenths of the refusals. Five of them ask about accounts: how many are quiet, their deciles, those with no request of some kind. A sample of rows cannot tell that at any of these rates. The account is the first column of the key, so they are questions for a sample by site.

## The fourth set at full size, and 3,000 analysts

Each run has a minute of 300 analysts and then one of 3,000, on 40 million rows. The host was crowded: it kept the cores waiting for 1,920, 841 and 386 s in the old code's runs, and 916, 278 and 57 s in the new code's.
So the fair pairs are each old run with the new run before it. Answers were not checked.

| | e1e024f7 | 9f814c8f |
| --- | --- | --- |
| 300: age p99 at 1% | 344; 212; 287 ms | 131; 179; 155 ms |
| 300: dashboard p99 | 1,368; 520; 672 ms | 393; 309; 183 ms |
| 3,000: age p99 at 1% | 426; 270; 174 ms | 207; 113; 99 ms |
| 3,000: dashboard p99 | 19.7; 8.5; 1.2 s | 426; 268; 214 ms |
| 3,000: busy cores of sample servers; gateways | 6.2 to 7.9; 3.2 to 3.7 | 3.8 to 4.6; 3.0 to 4.0 |
| 3,000: refused as biased | 4.8; 4.9; 4.8% | 5.0; 4.8; 5.0% |
| misses | none | none |

These are all the changes together: [new panels](new-panels.md), [counted values](counted-values.md), [seats and plans](serving-many-panels.md), and [ZGC](panels-on-many-shards.md). `local_hour_heatmap` fell from about 200 ms in the median to under 50.
The slowest are now `active_riders` and `business_accounts_pivot`. Ten times the analysts hardly lengthen the tail.

## The fifth set again, and the collector

This is 03d3a524 at full size, after the set's slow kinds had been worked on. The second column only leaves `-XX:+UseZGC` out of `bin/jvm/queries.options`.
Each run has the stage `first`, and then a steady minute after ten more seconds. Answers were not checked.

| | ZGC | G1 |
| --- | --- | --- |
| steady: misses | none | none |
| age p99 at 1% | 307; 301; 291 ms | 227; 342; 224 ms |
| age p99 at 0.01% | 71; 93; 82 ms | 81; 85; 108 ms |
| age p50 | 37; 35; 36 ms | 38; 35; 36 ms |
| dashboard p99 | 5.3; 4.4; 5.0 s | 4.3; 5.8; 4.0 s |
| refused as biased | 9.7; 11.2; 9.4% | 9.5; 10.1; 10.3% |
| busy cores: sample servers; gateways | 2.0 to 2.4; 1.7 to 1.8 | 2.0 to 2.6; 1.5 to 2.2 |
| first minute: misses | 2; 0; 0 | 0; 0; 1 |
| its age p99 at 1% | 565; 872; 481 ms | 422; 367; 305 ms |
| its dashboard p99 | 18.9; 16.1; 16.1 s | 14.1; 15.0; 16.3 s |

The gateways' CPU fell by over two thirds, and the steady misses are gone. The dashboard p99 is longer than any answered panel in five of the six runs. So a panel that is refused after seconds sets it, probably `revenue_by_services_used`. The report does not time refusals, and should.

**On two shards ZGC gains nothing, and its first minute's ages are worse in every run.** With [its stalls on twenty shards](twenty-shards.md), that speaks for G1. For ZGC there is only one run of light panels beside queries that allocate much. So G1 is the default again; 8ddfd5cc is the last commit with ZGC.
