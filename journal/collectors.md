# The collector of sample servers and gateways

## The problem

On [twenty machines](twenty-shards.md) G1 paused for over 100 ms five times a second in all, and every panel waits for its slowest shard. ZGC had no pauses there, but threads waited up to 2.6 s
while its heap grew. Neither had been tried with a fixed heap, and two shards on a quiet machine [showed no difference](dashboards-on-kept-results.md). The hosts of those machines took up to half of their CPU.

## Options

`bench/twenty-shards.py real --stages warm,stolen --seconds 45` on 255f98a1, with the collector given by `--java`: 5 million rows on 4 cores with 3.5 GB, and two gateways of 3 GB on 4 more. Half of each of the sample server's cores is stolen.
Riders were twenty times as many as the script now makes, so a panel of five distinct counts allocates over a gigabyte at once. **Each row is one run,** with its own seed. No panel was missed, and 23 distinct counts agreed with first scans.

| under stolen CPU, ms | age p99 | dashboard p99 | longest stop: sample server; gateway | the sample server's stops in 48 s: sum; over 10 ms |
| --- | --: | --: | --- | --- |
| G1, growing | 287 | 7,635 | 315; 238 | 3,344; 49 |
| G1, fixed, huge pages | 328 | 11,665 | 242; 304 | 3,067; 60 |
| generational Shenandoah, fixed, huge pages | 197 | 4,047 | 31; 653 | 296; 10 |
| **ZGC, fixed** | 157 | 1,532 | 61; 128 | 306; 9 |

- G1's longest stops were our own. When the heap may be too full, the engine asks for a full collection. ZGC does that beside the other threads.
- Shenandoah meets a burst with a full collection that stops everything: 408 ms on the sample server while it warmed up. ZGC stalls only the threads that allocate, there for up to 239 ms.
- **What is left under ZGC is the time to reach a safepoint,** 55 of the 61 ms. A thread on a stolen core, or one of low priority, holds up all the others. No collector mends that.

## The choice

ZGC. It uses all the heap that it may have, so a node gets it only if it listens beyond loopback. A node on loopback shares its machine with the rest of its cluster,
which covers the demo, local clusters and the tests with one rule. Looking at free memory instead would give nodes that start together the same answer, and a restarted node another collector.

The engine's [door](../docs/internals/memory.md#the-engines-door) took all of ZGC's young generation for garbage, though large arrays stay there for many cycles. It now counts what the last collection left.
With that, `SmallHeapTest`'s four cases pass under ZGC in 384 MB. They were run by hand, and not without the change: the tests' clusters use G1.

## A wrong first step: `-Xms`

6ed00dc0 gave ZGC `-Xms` equal to `-Xmx`. Here that took a second for 3.5 GB, but once 11 s of CPU for 6 GB, which we put down to a crowded host. Twenty machines then ran it with 400 million rows and 14 GB, after G1 on the same ones.
The code differed in more than the collector.

| all 20 sample servers | G1 | ZGC with `-Xms` |
| --- | --- | --- |
| a start | a few seconds | **27 to 42 s** |
| stops and stalls in the first minute of load: their sum; over 100 ms | 4.3 s; 1 | **19 s; 55** |
| in a warm minute | 3.0 s; 1 | 0.02 s; none |
| four gateways, in a warm minute | 1.4 s; 1 | under 0.01 s; none |

The 55 were on five servers, within three seconds. ZGC had planned by the calm before the load, let 10 GB of garbage gather, and began too late. So a warm ZGC is far better, and both faults are in how it starts.

| option | why not |
| --- | --- |
| A small `-Xms`, and growth on demand | That was the second run on twenty machines. The heap is a file that grows under one lock, at about 0.4 GB a second there. |
| `fallocate` on that file, in the background | It takes the same lock. |
| A collection every second | It limits the pages in use, but each has three safepoints, which are what is left of the stops. |
| G1 again | Its warm stops were rare on these machines, but not on those of the third run. It stays one flag away. |

**Chosen:** the node starts on 1 GB. A thread reads the rest of the heap's file, which supplies its pages without that lock. ZGC's soft limit follows the thread, so it collects rather than outrun it, and ends at three quarters of the heap, which leaves room for a burst.

In one first minute of the set-up `real` on crowded cores (c578c8e0), the 14 GB were ready after 24 s, the node had started 18 s before that, at most 7.6 GB were in use, and no thread stalled for memory.

## Local clusters

Their heaps start at 32 MB. Starting at 3 GB cut a first minute's pauses from 92 to 19 on the sample server, but raised their sum from 0.8 to 1.3 s and the longest from 61 to 505 ms, and the gateway grew to 7.6 GB instead of 0.9.
That was one run each, on crowded cores. Nothing spoke for a change.

## A heap that stays warm

On twenty machines, gateways [stalled in the kernel](where-the-time-goes.md#the-second-run-c3f01f4a) while ZGC walked through 15 GB that had been idle for 18 minutes. We infer that the host had taken those pages back.

| option | why not, or why |
| --- | --- |
| Touch every page now and then | It holds memory that nobody uses, and costs a pass over the heap. |
| A collection every few seconds | A burst of 1 GB a second still walks through cold pages, and a calm node has needless safepoints. |
| A fixed low soft limit | Once the caches outgrow it, the collector never rests. |
| **A soft limit of 1 GB plus one and a half times what is alive** | Chosen. A burst can still use the rest, which is readied as before. |

With 300 analysts on 3 million rows, a gateway with 0.7 GB alive then stayed below 2 GB, and collected every 10 to 27 s. A sample server stayed below 2.5 GB. No thread stalled for memory.
Those heaps had only 3 and 3.5 GB. **The stall itself was not reproduced:** on this machine, 64 MB of shared memory were rewritten in 8 to 10 ms after up to ten idle minutes, as they were at once.
