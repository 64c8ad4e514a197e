# A young watermark

## The problem

At [full size](where-the-time-goes.md#what-stands-in-the-way) a watermark was 44 to 82 ms old before a shard was asked, where the limit is 14, and a panel first waited 26 to 35 ms to read it. The machines mostly waited.
From a tick, the way was: closing, delivery, the report in flight, the report, the commit in flight, the commit, and then the read in flight, the read, the keeper's barrier and its answer.

One machine showed none of that, and its kernel has no `netem`. `bench/distance.py` sends each packet between nodes through a TUN device, where it waits 1.1 ms and on average 1 more.
With that, `bench/twenty-shards.py --distance 1.1 1 --record` gave 39 ms for the watermark and 29 for the wait, much as twenty machines had.

## What rests on the keeper

| promise | what keeps it |
| --- | --- |
| A read is exact at its watermark. | Nothing of the keeper. Each replica judges a read for itself, so a query may ask at any timestamp. |
| A watermark never goes back, on any gateway, or across `TRUNCATE`. | It is committed before anyone gets it, and read behind a barrier. A new table begins at the highest of those that are gone. |
| Nor across tables on one connection, nor after an [exact answer](the-first-watermark.md) under `auto`. | The query [waits](watermarks-across-tables.md) for the keeper to reach that timestamp. |
| Nor after the controllers were restored or forced. | [Doubts](bugs/39-watermarks-fall.md), which rest on the committed record and on the bounds in replicas' reports. |
| An age is never understated. | The answer has the clock, its era, and the leads of the table's timestamps. |
| No query misses a dropped column, a rename or a band that was withdrawn. | The answer names a catalog that is no older than the watermark. |
| Old versions are kept for two minutes. | Folds and handovers count back from the committed watermark. |

So only the *showing* of an answer needs the keeper, and the *asking* does not.

## Options

These were compared on paper, in one-way trips, and only the last was built.

| option | verdict |
| --- | --- |
| Give out watermarks without a commit, under a ceiling that is committed ahead | A new leader would have to doubt every stuck table's watermark. That weakens a promise. |
| Leases, so that gateways need no barrier | Promise 3 would rest on clocks. |
| Every query reads at the present, and waits for the shards | It needs no keeper, but turns all age into waiting, and cannot answer a stuck table. |
| Sample servers push frontiers to gateways | It saves one trip more than the choice. But 60 servers, 36 gateways and 40 ticks are 86,000 messages a second, and the commit, which still has to come before the answer, would then be the longer way. |
| Frontiers ride on shards' answers | One of 36 gateways gets a dashboard every 7 s, so they would be too old. |
| **The keeper pushes each rise before it commits it. The query begins at once, and has the keeper confirm it meanwhile.** | [The rules](../docs/internals/forwarding.md#offers). One message a tick for each gateway. |

**The confirmation cannot compare with the committed watermark.** That was the first sketch, since it is just a linearizable read. But an offer's way to a gateway and back takes as long as a commit, so by my estimate one in seven would have fallen.
A client can only have seen what the keeper has *answered*, and a confirmation answers with the query's own watermark and not the latest. That trails the offers by four trips. A new leader, or any news of a forgotten history, begins again at the committed one.
The barrier runs beside the wait for the commit, since it only has to follow the request's arrival.

On real processes 4 of 820 offers were refused in a steady stage. Over whole runs, with the cold start in which loops stall for seconds, it was 5 to 11%.

## Each change by itself

The simulator counts trips without noise. It had 12 tablet servers, 20 sample servers, no writes, and 1 to 10 ms for each packet. Two gateways asked 100 times a second, and each row is 700 reads of one seed. The scratch test is not kept.

| ms | the watermark's age when shards can be asked: mean; p99 | the wait before that | packets a second |
| --- | --- | --: | --: |
| a linearizable read, with two commits in flight (a017dcf4) | 63.1; 85.8 | 30.6 | 8,500 |
| offers | 54.7; 74.5 | 0 | 8,700 |
| lower bounds of the clock are passed along | 49.6; 71.0 | 0 | 8,700 |
| ticks of 12.5 ms for 25 | 44.2; 56.8 | 0 | 15,700 |
| two reports in flight | 41.8; 53.0 | 0 | 16,500 |

The confirmation took 23 ms, beside the shards' round. The limit there is about 36: half a tick, 6; a trip each to close, deliver and report it, each the slowest of many, about 25; and the offer, 5.

**The clock was a surprise.** On 72 real tablet servers a tick was "committed" after 27 ms, and their clocks' bounds were 16 ms apart on average and 33 at worst. A tick fires by the lower bound, and the watermark waits for the last server.
A bound trails by the quickest trip of the last few seconds, and one heartbeat a second through a busy loop has no quick trip. But a lower bound holds for whoever hears it later. So it now rides on the answers to reports and deliveries, at every tick.
The gateway's upper bound had included the keeper's barrier, so a confirmation also has the clock at its arrival.

**The tick.** The keeper's budget had held twenty sample servers at 25 ms. It had also, by accident, held 1,000 tablet servers at 50. Those now have a rule of their own, so their packets are as before.

**Judging.** A report now costs a look at the one shard that last held the table back. With 60 shards, 49 small tables and 36 gateways in the simulator, the leader's loop took 126 ms a second before and 120 after, with 1,080 offers a second added.
That is one run each, on shared cores, and less than the profile at 1,000 servers had promised. Watermarks were judged only between commits, and now at every turn.

## All together, on real processes

A quiet machine of 32 cores ran fe79480a, and that with only these changes, alternately. The figures are of the second stage of each run. Answers' distinct counts agreed with first scans, and PostgreSQL checked none.

```sh
bench/twenty-shards.py small --rows 300000 --shards 6 --servers 6 --distinct-counts 1 --seed 7 --stages steady,steady --seconds 30 --distance 1.1 1 --record
```

| ms, three runs each | before | after |
| --- | --- | --- |
| a typical panel: before its first round | 29.7, 29.5, 29.7 | 5.4, 6.0, 5.9 |
| its watermark's age when shards were asked | 41.8, 39.9, 39.5 | 27.0, 27.9, 27.6 |
| its answer's age, at the gateway | 60.9, 58.6, 57.6 | 47.7, 48.1, 47.8 |
| that of the oldest 1% | 118, 117, 107 | 96, 107, 97 |
| the clients' age p50 | 85, 80, 80 | 63, 62, 62 |
| **their age p99** | **124, 127, 135** | **124, 120, 136** |
| panel p50 | 55, 54, 52 | 30, 30, 29 |
| dashboard p99 | 213, 202, 173 | 157, 150, 162 |
| cores: the controllers; the tablet servers | 0.42 to 0.48; 0.39 to 0.44 | 0.46 to 0.50; 0.39 to 0.40 |

**The clients' p99 did not move.** It is set by a handful of about 500 answers, on servers that were still compiling, and those spend most of their time after the watermark.
Their median overstates the gain: the workload's ages include about one fastest query, and that got quicker too. The gateway's 11 ms is the true figure. Six sample servers already had the quickest tick.

On twenty machines that lost much CPU to their hosts, from d74b7a4f to 4d8a2dd0, a typical panel's wait before its first round fell from 50 ms to 10, and its watermark's age from 139 to 91. The clients' age went from 199 ms to 158, and at p99 from 573 to 383.
That is one run each, and the later commit has other work too. **So the watermark there is still six times its limit.** Which step held it was not traced. The slowest machine's stalls are the suspect.

The younger watermark also [exposed a bug](bugs/commit-answered-by-a-floor.md) of commits.

## Wrong guesses

- **The first run on real processes showed no younger answers.** The wait before the first round fell from 29 ms to 9, and the rounds grew from 26 to 38. Four sample servers had twenty shards and five cores, so a dashboard's ten panels now simply queued there.
- **I took 27 ms that bounded sums spent after their watermark for a second round of tails.** It was the decoding of a tail that had changed, on a small table and starved cores. Counted, the latest offer had passed the round in 18 cases of 74, and the offer from before the round in none. That one is now kept for those.
- Dear queries took no offers at first, and neither did their reruns, whose ages make the p99.

## What stands in the way

- **The slowest tablet server.** On 72 servers 11% of ticks closed after more than 50 ms, and a watermark waits for the last. Letting a frontier pass entries in flight that have no sampled row would not help much: with 20,000 sampled writes a second, a third of 1,000 servers still have one in flight.
- **Shards are two trips ahead of the offer when they are asked.** A query could ask at the next tick, shortly before it is offered. That would take about two trips off the median, and add the whole stall to each query that begins just before one. So it would do little for the p99, and was not built.
- **A delivery waits for the answer to the one before,** which matters once a round trip is as long as a tick.
- **Planning comes after the watermark,** about 6 ms in a burst of ten panels.
