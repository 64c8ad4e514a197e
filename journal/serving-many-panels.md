# Serving many panels: seats, priorities, cold code and memory

Unless it says otherwise, each figure is one run of 10 million sampled rows on eight quiet cores: two for each sample server, and four for both gateways, the other nodes and the load.
That divides the rows and the shards' cores alike, but not a panel's fixed costs, so the four are crowded. Answers were not checked in these runs.

## 3,000 analysts

`bench/third-corpus` collapsed (f43203da): 32,807 misses, with the gateways on three of the four cores. Half of their profile was in merging shards' groups, mostly for distinct counts, and a fifth in planning.
After two minutes 31% of the samples were still in the interpreter, since thirty runnable sessions starved the compiler. And over half of the panels ran twice: each build was slow, and so was refreshed to be younger.

On 20 shards and idle gateways it collapsed too, at 83 panels a second for each gateway. A light panel there takes about 100 ms, nearly all of it waiting, and held one of eight seats meanwhile.

| change | why this way |
| --- | --- |
| A cheap query lends its seat out while shards are awaited, and takes it back at once | More seats would also let more sessions compute together, which starved the compiler. Waiting for a seat again would age the answer. |
| No second run if the queue that it would join has stood for a tenth of the gain | Under overload it doubled the work for an answer that was late anyway. |
| [One plan for all of a panel's filters](kept-plans.md#one-plan-for-all-filters) | |
| A sample server keeps results in a quarter of its heap | The default had come to 0.9 GB of 14. |

None of these was timed by itself, and the run of 3,000 was not repeated on these cores.

A warm gateway spends 1.8 to 2.0 ms on a light repeat at 500 to 700 a second, and the two shards 1.5 to 1.8 ms together. At 50 a second the same panels cost 3.3 and 5.7 ms, idle work included. The gateway's profile is flat:
26% parsing and binding, 10% putting times into trees and comparing those, 17% the round to the shards. Keeping bound statements could save half a millisecond, and would need every invalidation that [kept plans](kept-plans.md) avoid. It was not built.

## Light panels beside dear ones

Four light panels, 50 a second, have a calm p99 of 11 to 14 ms. The dear lanes now run on background threads, on gateways and shards. The guess was that they still took light panels' cores, so their priority was then varied from outside, 12 s for each.

| light panels' p99, in ms | beside 60 connections of MD5 | beside 12 of large groups and distinct counts |
| --- | --- | --- |
| the ordinary priority | 20 | 66 |
| **niceness 8** | 17 | 56 |
| that, with slices of 20 ms, so that any waking thread preempts | 17 | 78 |
| `SCHED_IDLE` | 22 | 64 |

So work that only computes is isolated, at 1.2 times the calm p99. The [128 ms of before](lanes.md) came from a gateway that shared the shards' cores. Priority gains little, and the stronger kinds nothing.

What the twelve cost is the collector: young pauses of 85 ms on a sample server, and of 8 to 28 ms on the gateway. With G1 aiming at 10 ms, early tenuring and huge pages the p99 was 118 ms. With ZGC it was 28, against 12 calm.
That is 2.4 times, and still misses the target of 1.5.

## The first minute

With `bench/fourth-corpus` and 300 analysts, the first minute after all nodes had started had a dashboard p99 of 25 s and one miss. The compiler threads took 21 s of a gateway's CPU in it, and its sessions 31 s. The minute after a failover had 7.4 s and no miss, and there the compiler still took more than the sessions.
Shards were not the limit in either. **The target of 1 s is far off on these cores.**

The gateway's rehearsal used to stop at the plan. It now runs whole panels on a few of the cluster's own sampled rows, with columns made from `_commit_ts`. Made-up blocks would have had the gateway compile scan kernels that it never needs.
It showed no gain here: in 20 s beside nine other starting JVMs it finished 45 panels, and the p99 was 26 s. It now goes on until analysts come, which can help only a gateway that has spare cores and time. [Later runs](the-first-minute.md) speak for it.

That run also refused four panels on the smaller samples as dear repeats. A shape's first run had been taken for its cost, with the gateway's own build and the cold code in it. A dear shape now queues as a build until its third run.

A second replica that keeps every result too would spare a failover its builds, at twice the memory and refreshes. It was not built.

## Memory

A gateway's caches were outside its account, and the manual told operators to raise them. Their settings are now set aside in the account, which leaves an eighth of the heap free whatever they are. Counting their present bytes instead would let
requests use what a cache has not filled, but the cache could then not get it back.

With heaps of 512 MB, and six kinds of panel on a small table, these are the live heaps after a full collection (660b7e67):

| after | gateway | its standing results, of 102 MB | sample server | its kept results, of 128 MB |
| --- | --- | --- | --- | --- |
| the start | 18 MB | | 16 MB | |
| 10,000 shapes | 126 | 97 | 40 | 18 |
| 100,000 shapes, none of which failed | 131 | 98 | 102 | 75 |
| three queries of 20 million groups | 132 | 98 | 103 to 115 | 60 to 73 |

A top list of those groups and an aggregate of them were answered. A distinct count of 20 million values failed with `53200` in the gateway's worker. No node ended.

## Single rows

[The new final step](final-step.md) had not been timed on them. Two `pgbench` clients sent unnamed statements for one key each, with the whole cluster on four quiet cores. The two versions ran alternately, three times.
Each kind had 3 s after as much warm-up, so both JVMs were young. The CPU is the gateway's and its workers', without the compilers.

| statement | de489e6b, µs of CPU | 27baefed | de489e6b, ms | 27baefed |
| --- | --- | --- | --- | --- |
| select columns | 335; 327; 198 | 255; 351; 161 | 2.8; 2.9; 1.7 | 2.0; 2.5; 1.1 |
| select expressions | 1,333; 1,537; 1,141 | 207; 310; 182 | 4.2; 5.2; 3.3 | 1.5; 3.0; 1.2 |
| count | 257; 274; 194 | 232; 222; 178 | 2.2; 2.0; 1.4 | 1.3; 1.5; 1.1 |
| increment | 588; 687; 462 | 453; 531; 388 | 7.1; 7.5; 5.8 | 4.7; 5.7; 4.1 |
| upsert | 310; 359; 262 | 291; 438; 268 | 4.4; 5.4; 3.7 | 2.8; 3.5; 2.9 |

Nothing is dearer beyond the noise, and expressions cost a sixth.
