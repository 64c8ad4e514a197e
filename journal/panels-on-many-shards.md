# Panels on many shards

## The problem

The first run of dashboards on 20 shards (400 million rows, 20 sample servers, 300 analysts) did not keep the times of two. With the CPUs nearly idle,
the age's p99 was 381 ms on the smallest sample and 7 s on the largest. A panel waits for the slowest server in each of its rounds, so what is rare on one server
is common for a panel: in 80 s the sample servers had 29 pauses of over 100 ms between them. And one server's heap filled its 14 GB.

## Kept results were not counted

After a full collection a server had 5.7 GB in arrays of longs, while its gauges said 0.6 GB. The guesses were buffers for each thread or feed. But the histogram
also had 6,451 entries of the cache, and 6,282 of them had groups: these were ordinary kept results. When shards and gateways came to share one cache (1890de42), the shard's call
lost the result's own size, and weighed only the query. The cache's test passed sizes in by hand, and so noticed nothing.

`KeptMemoryTest` now compares the count with the live heap, for seven kinds of state. All seven failed before. After three minutes of dashboards on 17 shards and 10 million rows:

| | counted | live, all of the heap |
| --- | --- | --- |
| sample server | 541 MB kept, 59 MB derived | 440 MB |
| gateway | 99 MB standing | 203 MB, with plans, sides and final steps, whose caches have bounds but no gauges |

## The collector

Earlier trials rejected ZGC: on [two shards](dashboards-on-kept-results.md) it gained nothing, and it [filled its heap](stalled-servers.md). Beside heavy queries
it did matter: light panels' p99 was 56 to 80 ms with G1 and 28 with ZGC, for a fifth more CPU on the gateway (one run each). Sample servers and gateways used it from 9038a0fc to 8ddfd5cc, and went back to G1 for what follows.

- **Memory.** After each major cycle, `HeapGoal` set ZGC's soft limit to twice what is in use, and 512 MB. A fixed limit would not do, since caches may take half of the heap. An idle gateway had about 0.3 GB resident.
- **Starved of CPU** (load average 160 on 32 cores), a young cycle took up to 6 s, and a heap with a goal of 1.9 GB grew to 2.6 of its 3 GB. No thread had to wait for memory.
- **Growing the heap is its weak point.** On the 20 machines, heaps with 1.5 GB live grew from 2 to 14 GB in spite of the goal. Meanwhile threads waited up to 2.6 s for memory, and the first three minutes had 19 misses.
  The suspect is that those virtual machines commit shared memory slowly. Neither that nor `-Xms` equal to `-Xmx` has been tried.
- **So are the first minutes on one machine.** From 45 to 70 s after the start of the three runs below, the dashboards' p99 was 11.0 and 21.6 s with ZGC, and 379 ms with G1, which ran last. A server had 1.9 GB resident instead of 1.0.
- **Mappings.** A server with a heap of 3 GB had 1,092 of the 65,530 that Linux allows by default. The heap is shared memory, but no file in `/dev/shm`.
- **References** take 8 bytes instead of 4. The memory account's factors were not measured again. The tests of long statements, arrays and rows pass.

## Late shards

**These hedges have been deleted,** since they showed no gain and [multiplied under overload](twenty-shards.md). 8ddfd5cc has their code. Only a silent replica is passed over, and never for another that is silent.

A server was hedged only after it had ignored a probe for 100 ms, and then only from what the other replica kept, which is seldom anything. So a pause cost every panel up to 450 ms, and a server that was slow but alive was never hedged.

| option | why not, or why |
| --- | --- |
| Ask both replicas always | Twice the scans and twice the kept results. Not built. |
| Hedge after a fixed time | It doubles a burst, which [the first design](lanes.md) showed. |
| Put a late server last for all shapes | All of them are rebuilt at once, and again when it recovers. Not built. |
| **Hedge by the round and by the price** | Built. |

A shard is late after twice the time in which half of its round answered, and 10 ms. When all are slow, none is late. It is hedged once it is late by as long as a scan of that family has taken on that shard,
which costs at most twice the better choice. Counted values cannot be replaced for one shard, so their price is the work of all the shards. Three things keep hedges from feeding on themselves:
the other replica declines unless it can begin within 10 ms; a shard's hedges may take half as much work as its answers do, and 1 s in a burst; and a replica that is silent itself is not asked.
The last came from the starved run above, in which both servers were silent and a gateway counted 45,120 hedges for 1,464 panels. The counter did not yet tell the causes apart.
A shape stays with the replica that answered, since going back would cost a second whole answer.

One of five sample servers was stopped for 300 ms in every 2 s, under 40 panels a second on 17 shards and 8 cores. Each row is one run of 25 s, without misses; answers were not checked. It shows no gain beyond noise, from the hedges or from ZGC.

| | age p99 at 0.01%; 0.1%; 1%, ms | dashboard p99, ms | sample servers' cores |
| --- | --- | --- | --- |
| G1, hedging as before | 86; 114; 116 | 311 | 1.29 |
| ZGC, hedging as before | 114; 105; 140 | 440 | 1.37 |
| ZGC, late shards hedged | 88; 92; 118 | 354 | 1.57 |

## Rounds

Sequential rounds to the shards were logged for the 40 panels of `bench/fourth-corpus`, on 17 shards at 1%. A new panel mostly takes one, and another if it is computed again to be younger.
37 repeats took one round already. The others, and what was done:

| | before | now |
| --- | --- | --- |
| Several reads that each join a side | 7 rounds, and 11 at 0.01% | 2 at 0.01%: up to eight run together, and equal ones share a request |
| Surveys of a key with few values, on small samples (4 panels) | 1 or 2 more | None: one of over 5,000 rows is remembered |
| Asking whether a dimension has changed | 1 more for each table, before the read | It runs beside the read, once the dimension has been found unchanged. If it has changed, that read is wasted. |
| A side that is itself read from the sample | 2 | 2 |
| A top list of many groups | 3 at its fourth run | as before |

The watermark is a round trip to the controllers before these. A join makes another, for the catalog or a dimension's size, and bounds make one to the tablet servers for each column. Those were left: they come before
the watermark, so they add nothing to the age.

Each shard asked costs the gateway about 85 µs and 15 kB: a light repeat took 2.6 ms and 390 kB on one shard, and 4.0 ms and 630 kB on 17 (on shared cores, with the profiler on). Framing, merging and choosing replicas each have
a small part of that, so it was left alone.

## On 20 shards again

With all of this, and the other changes of those hours, one run had no miss once its heaps had grown. The age's p99 was 246, 330 and 680 ms at 0.01%, 0.1% and 1%, where it had been 381, 889 and 7,176. The dashboards' p99 was 5.3 s
instead of 22.7, and the slowest panel was a distinct count of about 100 million values. So the targets are still missed. The run does not tell the gain of ZGC from that of counting the kept results. A gateway sent 46 hedges a second in the first minutes, instead of 0.7.
