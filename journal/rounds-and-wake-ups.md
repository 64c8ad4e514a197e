# Rounds, wake-ups and slow repeats

## The problem

On [twenty machines](where-the-time-goes.md#the-second-run-c3f01f4a), sending took three times a shard's work, a typical panel had 1.5 rounds, and one panel got no answer for 40 s.
The figures here are from that run's recordings of one gateway and one sample server, unless they say otherwise.

## Sending

| repeated requests at 0.01%, which cost a shard about a millisecond; ms | p10 | p50 | p90 | p99 |
| --- | --: | --: | --: | --: |
| the first of a round's twenty | 3.0 | 4.5 | 10.8 | 29 |
| the nineteenth | 3.5 | 5.1 | 11.8 | 29 |
| the slowest of the twenty | 6.8 | 12.4 | 27 | 46 |

So the gateway's one sending thread adds about a millisecond, and the usual request takes twice the network's 2.2 ms. **The 12 ms are the worst of twenty draws from a long tail,** which we put down to virtual cores that have to be woken on crowded hosts.

| a request wakes | before | now |
| --- | --- | --- |
| the gateway's socket thread, the server's, its worker, the server's socket thread, the gateway's, and the query's thread | 6 | 6 |
| the timer's thread, to set the round's first check | 1 | none |
| once the round has taken 10 ms, as most do: the timer's thread, the query's, and a virtual thread for each shard that is out, each with a timer every 4 ms | 2, and 2 a shard for each check | the query's thread, for each check |
| the last answer | a virtual thread, which wakes the query's | the query's thread |
| helpers for the search for crossing rows, in the process that is described below | 3.4 to 3.6 | 0.3 to 0.5 |

A scan called its helpers by the time of its first block, which also sets it up, so a refresh of 3 ms looked long. It now goes by its first half millisecond, at the same CPU.
The query's own thread now watches all the shards, and sends the hedges. A shard gets a thread only for a failure or a second page. Two more wake-ups would go if a server computed on its socket thread, where a page fault would stop its intake. That was not tried.
Panels already share a packet when their requests meet in one turn of the socket thread. At twelve panels a second they seldom do, and holding one back would cost what it saves.

**A wrong guess: that servers are shared unevenly.** A round uses only 14 of the 20 servers, since each shard picks a replica by itself. But in rounds that scanned, a shard that shared its server took 1.02 times as long as one that did not. The shards' own
rows differ far more: a tenth take over 2.7 times the median. So no matching of shards to servers was built.

## Repeats that were slow

**Every panel that joins a dimension queued at one lock.** The dimension's version was a kept result, which one query at a time brings up to date, for a whole round trip. It had a maximum, so the other replica needed a scan for it, and hedges failed.
The version is now the [digest](digests.md) of an empty difference, for which nobody keeps anything.

**A difference on a derived column copied that column.** One panel on JSON took 75 ms on its median shard and 313 on the slowest, as a refresh. A row or two enter the window in every block, and adding them to the block's cached results copied all of those.
Few rows are now computed beside the known ones, and not kept until they are worth the copy.

| a minute's difference of two JSON paths: ms of CPU | after a scan on this replica | with no scan |
| --- | --- | --- |
| before | 91, 94 | 32 |
| a first try: few wanted rows are all computed, unless all are known | 36, 36 | 105 to 122 |
| only the lacking rows are computed, and kept when that pays | 38, 34 | 26 |
| a panel on stored columns | | 23 to 36 |

That is one process with 310 blocks of 64,000 rows, which are copies of ten, and 1,000 changes a second. The cores were crowded, so only the large steps mean anything. The first try was landed before it was measured, and made the other replica three times slower.

**Large distinct counts took a round each,** and the rest of the query another. They now [go together](exchange.md#choosing-by-cost).

## The panel that got no answer

A link that is taken for cut fails the calls in flight. A gateway took any such failure for a server that the query's scan might have ended. The query was then a *suspect*: all its later requests, to all the shards, ran on DuckDB and kept nothing.
On 20 million rows a shard that can outlast the 30 s that a build is given, and then it starts again. No recording has that panel, so this is the one way that we found by reading, and a test shows its first step.

Now a lost call is followed by a probe. A server that answers is asked again under the query's id, and goes on with the work that it has begun. Only one that does not makes a suspect.

## All together, on one machine

`bench/twenty-shards.py small --seconds 25 --stages steady,steady,paused --analysts 600 --distinct-counts 1` ran on a quiet machine of 32 cores. Old and new alternated, with the same three seeds.
"After" is d74b7a4f with only the changes of this page but for the scan's pace, and with [digests](digests.md), the [warm heap](collectors.md#a-heap-that-stays-warm) and the exchange's new limit. They were not timed apart.
No run had a miss, and all 38 distinct counts agreed with first scans. PostgreSQL checked nothing. Times are in ms.

| | before | after |
| --- | --- | --- |
| the first 25 s, saturated: dashboard p99 | 11,928; 10,289; 10,617 | 7,340; 8,782; 8,323 |
| its age p99 at 1% | 2,703; 2,703; 2,245 | 2,458; **3,228; 2,982** |
| the next 25 s: dashboard p99 | 139; 168; 123 | 124; 132; 122 |
| its age p99 | 80; 86; 92 | 83; **100**; 86 |
| its cores: gateways | 1.42; 1.46; 1.47 | 1.34; 1.44; 1.31 |
| its cores: sample servers | 3.61; 3.71; 3.57 | **3.91; 3.80; 3.84** |
| paused: age p99 | 251; 766; 301 | 309; 618; 328 |
| paused: dashboard p99 | 436; 623; 586 | 426; 664; 692 |

A cold cluster's dashboards are a quarter quicker, gateways use about 6% less CPU, and sample servers 6% more, probably for the digests. The rest is within the noise.
Shards of 100,000 rows on loopback have neither long copies nor slow wake-ups, so this shows little more than what the changes cost.

## What stands in the way

- **A difference costs about 20 µs for each block,** whatever has changed: 7 ms for two seconds of changes in the process above. Two fifths of that is the search for crossing rows, and the rest is flat, mostly cache misses. With 3,000 analysts that is about two cores of each server.
  The dead rows of the last minutes would have to lie together, as the new ones do.
- About four of the 49 panels still repeat in two rounds: a join to a sample's own top list, and top lists of many groups. Each could ask for its second round at once, with the names of its last run. That would save 10 to 20 ms, and was not built.
- A shard with most of a window's rows scans alone, while its other replica is idle.
