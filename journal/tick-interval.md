# The tick interval, and the waits between a write and the watermark

## The problem

The watermark moves once a tick, so an answer is on average half a tick older than it has to be, and at worst a whole one.
The target for answer age is 250 ms at p99. The design proposed 100 ms.

## Where the time goes

`minitable_lag_seconds` records the age of a tick at three stages. Medians on an idle table of 24 tablets, with the machine
heavily loaded by other work, at a tick of 50 ms:

| committed on a tablet server | applied on a sample server | published by the keeper |
| --- | --- | --- |
| 9 ms | 14 ms | 23 ms |

No stage waits for a timer. The forwarder sends when the node's ticks have committed, the replica queues the changes and
moves its frontier in one task, it reports at the end of that turn, and the keeper proposes at once. A sample server never
syncs on this path.

**A wait that the metric found.** Under load, the median at "applied" was 61 to 75 ms with a tick of 100 ms, though
"committed" was 9 to 15. The deliveries of one tick arrive a millisecond apart. Each moved the lowest frontier to the next
tablet's timestamp from the tick *before*, and each such step was reported and committed, with the real one queued behind
it. A step is now reported at once only if it is at least a quarter of the frontier's age. Most of that median was the
useless steps themselves, so the gain for answers is only the queueing, and it was not measured apart.

**A wrong guess.** The first run of the slice gave answers more than 10 s old, and the guess was that queries starved
the forwarding. With both sample servers saturated and panels waiting 14 s, the published watermark was still 18 ms old at
the median and 184 at p99, against 142 at "committed", and no segment was declined. The age came from queries that took
their watermark and then queued.

## Options

`bench/slice --rows 500000 --samples 0.1%,1% --analysts 100`, 20 s at 20,000 mutations a second, three runs each,
alternating, on a quiet 32-core machine. The tick is a setting, so there is no losing commit.

| tick | answer age p50, 1% | p99, 1% | p99, 0.1% | tablet CPU-s | controller CPU-s |
| --- | --- | --- | --- | --- | --- |
| 100 ms | 157, 217, 219 | 274, 309, 326 | 258, 279, 297 | 121, 126, 131 | 6.1, 6.1, 6.8 |
| 25 ms | 141, 135, 113 | 250, 230, 272 | 212, 193, 204 | 124, 127, 128 | 10.7, 10.6, 9.1 |

Under load a tick costs tablet servers nothing that shows. Idle, it is all that they do. Percent of a core for each node,
with 24 replicas on each tablet server, one run each on the loaded machine, compiler threads left out:

| tick | tablet server | sample server | controller |
| --- | --- | --- | --- |
| 100 ms | 3.8 | 2.2 | 3.0 |
| 50 ms | 5.9 | 2.8 | 4.1 |
| 25 ms | 9.5 | 4.1 | 5.6 |

## The choice

50 ms. The first halving buys 50 ms of worst age for 2% of a core, and the second 25 ms for 3.6%. In `bench/failures`, the
worst age without a fault went from 184–205 ms (commit e5e5736) to 132–138 (7503407).

It does cost at scale. In the simulator with 1,000 tablet servers, a sample server gets about 6,000 deliveries a second at
100 ms, because each tablet server feeds nearly every shard. Such a cluster should go back to 100 ms, where the target
is 1 s anyway.

## Quick ticks

The target then became a median of 40 ms, and half a tick was the largest part. These are medians in ms. The probe is a trivial query, 50 times a second. Panels come ten at once, and their ages include about one fastest query too many, since the workload compares no clocks.

| | half a tick | committed | applied | published | probe | panels |
| --- | --- | --- | --- | --- | --- | --- |
| before: 6 tablet servers, 2,000 mutations a second, 8 cores | 25 | 6.2 | 8.8 | 11.8 | 38 | 64 |
| now: 3 tablet servers, 6,000 a second, 6 cores | 6 | 3.9 | 5.3 | 6.2 | 18 | 38 |

Those are the calmest phase of each, and not one setting. Other tenants of the machine moved a run's median by a factor of two: one run of the new code gave 39 and 48 for the probe, between better ones.
So old and new also ran *at the same time* on the same 8 cores, 26 processes in all:

| three phases of 10 s | probe | panels | cores: controller; tablet server; sample server |
| --- | --- | --- | --- |
| before | 52, 45, 41 | 91, 72, 76 | 0.07; 0.28; 0.11 |
| now | 37, 25, 32 | 76, 58, 71 | 0.10; 0.26; 0.15 |

The gateway's reading adds only one hop, since the keeper looks at the watermark after it has confirmed that it leads. What is left before the query is 12 ms: half a tick, the commit of the entries in flight, and the keeper's commit.

| option | verdict |
| --- | --- |
| A shorter tick for all | An idle server paid 3.6% of a core for 25 ms, and a sample server at the full size was already 70% busy. |
| A query waits for the next watermark | It turns age into waiting. |
| Close time ahead of the clock | Writes would wait, or ages would be understated. |
| Give out watermarks without committing them | It saves 1 to 3 ms, and a new keeper would have to doubt every stuck table's watermark. |
| **Tick quickly only for tables that are read, as far as the receivers can afford** | |

The keeper names those tables in its answers to reports, and sample servers offer an interval in their answers to deliveries, so no message was added. Each budgets by counts. A simulated cluster of 200 servers
got 25 ms, and its worst watermark age was 32. **At 1,000 servers with 50 tables it stays at 50**, because each sample server hears from 958. On a machine with five times as much work as cores, quick ticks made the probe older, 160 ms against 133.
So a server whose timers are late also ticks slower. That last step was not measured.

Two changes made a tick cheap. Their gains were counted, and not timed apart.

- **The floor is stored 75 ms ahead**, so 80 ticks a second cost the same 20 syncs, and none waits for one (`QuickTicksTest`). A longer reserve would save more, but a restart begins at the stored floor, and a lead of over 100 ms makes the clock leap.
- **All feeds that are in step share a list**, where only idle ones did. At 33 writes a second a tablet is never idle, though 99% of its segments of a 1% sample are empty. The receiver's frontiers and its witness share one cell for each position, so an
  empty segment is one write to memory where it was three searches by key. At 60,000 simulated tablets a sample server's loop went from 698 ms a second (wall time) to 325 (CPU time), which still includes 19,000 calls.
