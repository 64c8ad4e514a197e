# Where the time goes

## The question

Three runs on [twenty shards](twenty-shards.md) gave ages of seconds, and none of them said which phase of a panel took that time, or checked an answer.
One machine cannot say: it has no network, and cannot hold 400 million rows twice with 8 cores for each shard.
So, at full size: how is a panel's age divided among the watermark, the shards and the gateway, why is the last shard last, and are the answers right?
The smallest cluster for that is 20 machines of 8 cores for the shards and the source, four gateways, three small controllers and one machine for the analysts.

## The method

`bench/fourth-corpus` had 400 million rows in its 1% sample, 20 shards of two replicas, 20,000 changes a second and 300 analysts, with TLS. The source had one replica, in 160 tablets.
Sample servers had heaps of 14 GB, and gateways of 20. The machines are virtual and uneven: the host took 0.1 to 2.4 of a machine's 8 cores. Their traffic is tunnelled.
**Each figure is one run.** `bench/WhereTimeGoes.java` makes the tables from flight recordings, with an event for each statement, each shard's answer and each partial query.
They count refused panels too, which the clients' figures leave out. Rounds that overlap are counted twice.

| the network, with messages of 200 bytes between two machines | round trips a second | p50; p99, ms |
| --- | --: | --- |
| one at a time | 439 | 2.2; 4.4 |
| 100 at a time | 25,600 | 3.6; 8.4 |
| 1,000 at a time | 73,900, or 80,400 to four machines | 10; 60 |

## The limit

| at 1%, ms | least | how it is counted |
| --- | --: | --- |
| a repeated panel's age | 18 | Half of the shortest tick, 6. Ten one-way trips of 1.1: to the sample server, to the keeper, its commit and its proof that it leads (two each), to the gateway, to the shards and back, and to the client. One of work. |
| a new panel's | 26 | That, and 20 million rows at 3 ns on 8 cores. |
| a new count of 100 million values | 320 | That, and their exchange among twenty servers. |

## Before this round's work (624cb35c)

These are the second and third minutes. **The clients saw an age of 112 ms at the median and 301 at p99, six and twelve times the limit, and a dashboard p99 of 4.8 s.** One panel of 6,000 was missed.

| mean ms, of 2,000 panels at 1% | typical: the middle fifth by age | the slowest 1% |
| --- | --: | --: |
| answer age, at the gateway | 92 | 3,249 |
| the watermark's age as the last round began | 58 | 93 |
| panel time | 99 | 3,661 |
| on the gateway, before the first round | 21 | 32 |
| rounds | 1.5 | 1.9 |
| until half of the shards had answered | 18 | 179 |
| until 90% had | 38 | 309 |
| until the last had | 66 | 523 |
| on the gateway, between and after rounds | 12 | 3,107 |
| the gateway's CPU, on the query's own thread | 12 | 1,528 |
| **a shard among the first 90%:** computing | 7.0 | 96 |
| sending: the network and both nodes' loops | 8.0 | 64 |
| waiting for its turn | 2.4 | 3.4 |
| held up: locks, the collector, the disk or the host | 1.4 | 6.1 |
| waiting for the watermark, or for a replica that was asked first | 0.7 | 1.0 |
| **the long tail, by what the last shard lost most on:** more work | 2.1 | 34 |
| its turn | 5.6 | 2.7 |
| being held up | 7.1 | 49 |
| sending | 7.9 | 35 |
| the watermark, or another replica that was asked first | 5.0 | 94 |

**The machines mostly waited.** Of 8 cores, a shard's machine used 1.1 in programs and 0.9 in the kernel, lost 0.8 to the host, and waited for the disk on 0.06. The sample server's share was 0.56. A gateway used 1.1.

- **The typical answer is old before its panel starts.** A tick of 25 ms was committed after 7 ms and applied after 22, both by clocks that must overstate. Each later step waits for the slowest of twenty.
- **The last shard is last because its machine is slower.** Two of the twenty, which each lost over 2 cores to the host, caused 55% of all tails. Under 3,000 analysts one caused 52%, by its queue.
  The collector was not the cause this time: of 406 pauses on the sample servers, 5 were over 50 ms.
- **The slowest 1% wait for one gateway's merge.** 85% of them were distinct counts. `active_riders` took a quarter of all the panels' time, and was then refused 47 times of 49, since its bounds were not within twofold.

## The first changes, on the same machines (6ed00dc0)

That commit has [the exchange](../docs/internals/exchange.md) for distinct counts, sides of joins without boxing, and a fixed heap under ZGC. This run does not tell them apart. Only sample servers and gateways were started again, with a new seed.

| at 1%: missed, of all rates; age p50; p99; dashboard p99 | 624cb35c | 6ed00dc0 |
| --- | --- | --- |
| the first minute | 6; 134 ms; 8.0 s; 17 s | 11; 255 ms; 10.2 s; 22 s |
| warm | 1; 112; 301 ms; 4.8 s | none; 104; 391 ms; 2.4 s |
| a sample server is killed | | none; 137; 477 ms; 2.1 s |
| 3,000 analysts | 3; 169 ms; 1.7 s; 28 s | |

The warm gateway went from 1.1 cores to 0.35. Its slowest 1% then spent 59 ms on the gateway instead of 3,107, and 1,520 on the shards, of which 700 were one slow machine's first scan.
The first minute was worse. The first run's servers had just taken their rows, and the second's read them from files. A start took 27 to 42 s to commit the heap, and ZGC still stalled for over 100 ms 55 times.
Under 3,000 analysts the panels took 230 ms, and the rest was the queue for the analysts' 150 connections.

**Answers.** PostgreSQL gave 141 answers of the 0.01% sample again, from all four stages and at their watermarks, and none differed. Seven more ran out of time. The larger samples' answers were not checked.

## What else it showed

- **120 atomic `COPY`s at once failed the load,** which then ran with `minitable.atomic = off` at 620,000 rows a second. [The cause](commit-parts.md#many-large-commits-at-once) is mended.
- The 1% sample's backfill took 210 s.

It took 138 core-hours, of which half was the load.

## The second run's question

Differences from any replica, hedges by what all shards show, owners for nearly unique keys and a heap that is readied in the background have only run on one machine.
Do they take the tail off uneven machines, and shorten the first minute? Do 120 atomic `COPY`s now get through? And are the 1% sample's answers right?
That takes 28 machines again.

## The second run (c3f01f4a)

These were other machines, and 624cb35c did not run on them, so the comparison is rough: the gateways lost 0.6 to 1.8 cores to their hosts, where they had lost 0.25. The stages ran in this order, once each.

| at 1%: missed, of all rates; age p50; p99; dashboard p99 | 624cb35c | c3f01f4a |
| --- | --- | --- |
| the first minute, with the same seed | 6; 134 ms; 8.0 s; 17 s | 1; 157 ms; 2.3 s; 12 s |
| the next two | 1; 112; 301 ms; 4.8 s | none; 95; **885 ms; 5.2 s** |
| 3,000 analysts | 3; 169 ms; 1.7 s; 28 s | none; 158; 586 ms; 6.1 s |
| 300 again, with a new seed, for 90 s after 30 | | none; 118; **317 ms; 1.0 s** |
| a sample server is killed, for 45 s | | none; 128; 369 ms; 1.0 s |

**No target for an age or a dashboard is met.** The typical age is 6.5 times the limit.

| mean ms at 1%, of the fourth row's 1,500 panels | typical | the slowest 1% |
| --- | --: | --: |
| answer age, at the gateway | 98 | 316 |
| the watermark's age when shards were first asked at it | 64 | 91 |
| panel time | 90 | 930 |
| on the gateway, before the first round | 34 | 74 |
| rounds | 1.5 | 4.5 |
| until half of the shards had answered | 25 | 364 |
| until 90% had | 38 | 545 |
| until the last had | 48 | 662 |
| on the gateway, between and after rounds | 7.5 | 194 |
| the gateway's CPU, on the query's own thread | 6.5 | 140 |
| **a shard among the first 90%:** computing | 4.6 | 131 |
| sending: the network and both nodes' loops | 12.8 | 66 |
| waiting for its turn | 1.3 | 6.2 |
| held up: locks, the collector, the disk or the host | 1.1 | 38 |
| waiting for the watermark, or for a replica that was asked first | 5.4 | 122 |
| **the long tail, by what the last shard lost most on:** more work | 0.6 | 46 |
| its turn | 1.1 | 0.8 |
| being held up | 2.4 | 10 |
| sending | 2.8 | 19 |
| another replica that was asked first | 3.5 | 40 |

The long tail fell from 28 ms to 10 for a typical panel, and no server caused more than 17% of it. The machines still mostly wait: a shard's used 1.1 cores in programs and 0.85 in the kernel, and a gateway 0.35.

**The second row is worse than before, and the heap is the suspect.** Gateways' loops stalled for over 100 ms 67 times with no pause of the collector, and they spent more time in the kernel than in Java. A pivot over 30,000 groups
took up to 12.6 s there. Asked by itself later, it took 543 ms when new and 94 repeated. The heaps had been readied 18 minutes earlier, and ZGC walks through 15 GB before it uses a page again. In the fourth row there was one such stall.
So the host had probably taken the idle pages back. That is inferred, and a low soft limit on the heap is the thing to try.

**Answers.** PostgreSQL gave 111 answers of the 0.01% sample again, from all three runs, and none differed. With the changes stopped, exact queries on 400 million rows confirmed 8 answers of the 1% sample in 200 s, and 30 were left unchecked.
No check covers the owners' distinct counts at this size.

**Open.**

- The missed panel got no answer for 40 s, until its client gave up. A link from one gateway to a sample server had been taken for cut for 10 s meanwhile. It is not traced.
- 120 atomic `COPY`s on cold servers still failed two of twenty loaders within two minutes, at about 330,000 rows a second. Each had waited for a key that "stayed locked by another commit", and no two shared a key.
  By reading, an overloaded server lets a part lapse, the next attempt waits for that part to be discarded, and drains take the smallest part first. [It has since been traced](commit-parts.md#they-still-failed), and mended.

It took 120 core-hours.

## The third run's question

Panels now begin at an [offered watermark](offered-watermarks.md), ticks are quicker, and the collector keeps to a small heap. On one machine none of that meets uneven hosts or twenty real shards.
What do they gain at full size, with the old and the new code on the same 28 machines, and what is left when a server dies while a rate is added?

## The third run (d74b7a4f against 4d8a2dd0)

These machines were the most uneven so far. The hosts took 1.2 to 1.4 of a shard's 8 cores on average, up to 4.7 of one, and up to 3.3 of a gateway's. The source had one replica on the same machines, so nothing could take a slow one's tablets.
The old code ran first, just after the backfill. The new code then started on the same files, with the same seed. Each row is one run.

| at 1%: age p50; p99; dashboard p99 | d74b7a4f | 4d8a2dd0 |
| --- | --- | --- |
| the first minute | 222 ms; 2.0 s; 22 s | 317 ms; 3.2 s; 13 s |
| seconds 75 to 165 | 199; 573 ms; 3.1 s | 158; 383 ms; 2.1 s |
| 3,000 analysts | | 385; 967 ms; **30 s** |
| 300 again, with a new seed, for 75 s after 30 | | 149; 301 ms; 1.07 s |
| a sample server is killed and a rate is added, for 45 s | | 188; 561 ms; 1.5 s |
| a count of 97 million distinct values, three times: new; repeated | | 3.5 to 3.9 s; 83 to 395 ms |

No panel was missed. **No target for an age or a dashboard is met.**

| mean ms, in the second row: typical; the slowest 1% | d74b7a4f | 4d8a2dd0 |
| --- | --: | --: |
| answer age, at the gateway | 179; 960 | 141; 905 |
| the watermark's age when shards were first asked at it | 139; 142 | 91; 244 |
| panel time | 157; 2,319 | 108; 1,559 |
| on the gateway, before the first round | 50; 121 | 10; 28 |
| until half of the shards had answered | 31; 673 | 35; 418 |
| until the last had | 84; 1,117 | 88; 1,078 |
| on the gateway, between and after rounds | 23; 1,081 | 10; 454 |
| **a shard among the first 90%:** computing | 6.5; 118 | **13.8**; 189 |
| sending | 14; 108 | 10; 53 |
| waiting for its turn, or held up | 3.6; 90 | 7.8; 133 |

- **Offers took 40 ms off a panel, and with the quicker ticks 48 off its watermark's age.** The keeper refused 3 to 4% of them. No gateway's loop stalled for 100 ms.
- **A shard's typical work doubled,** and a sample server went from 0.79 cores to 1.19, or 1.02 in the fourth row. [Digests](digests.md) and twice the ticks are the suspects. [It was the digests](cost-of-a-repeat.md). No digest mismatched in the four periods whose metrics we read.
- **3,000 analysts overloaded these machines,** where the second run's gave 6.1 s. A panel took 455 ms, of which 150 were a shard's queue, and the rest of the 30 s was the wait for the analysts' 150 connections. The old code did not run that stage here, so we cannot say how much of it is the code's.

**Answers.** PostgreSQL gave 125 answers of the 0.01% sample again, from all four stages, and none differed. 23 more ran out of time. The larger samples were not checked.
A first try had 20 of 74 differ. One of the twenty writers had finished after we gathered the replaced rows, so PostgreSQL lacked those.

It took 197 core-hours, of which half was the load: the slowest machine needed over 20 minutes.

## What stands in the way

1. **The watermark is still half of a typical age,** 68 to 91 ms here. It waits for the slowest tablet server, which in this set-up has no replica to take over. A source of three replicas on machines of its own would show what the code leaves.
2. **A shard's work for a repeat,** 13 ms where the limit is one. It also sets the capacity for 3,000 analysts.
3. **The slowest shard,** which answers 50 to 85 ms after the median one. Most of that is its host.
4. **New panels in the slowest 1%,** in four rounds or more: distinct counts are over half of them, then JSON and the pivot.
5. **The first minute,** with cold code and files.
