# The first minute, and answers that were sent old

## The problem

After a start, dashboards took 14 to 19 s at p99 and some panels were missed. On [twenty shards](twenty-shards.md), calm gateways sent answers that were up to 11 s old.
We logged every attempt of every panel: its lane, its wait, its time and its CPU.

| what the log showed | the change |
| --- | --- |
| A slow answer is run again at a later watermark if that looks cheap. But the gateway's own merge counted as the cost of a repeat, so the slowest builds looked dear, and were sent old or queued among long work. | Only reruns measure reruns, and the first is hoped to be light. A dear one is paid for once. A rerun may have its own, while each is four times as quick as the last. |
| All who had waited for one build then took turns at its result. After 500 ms they gave up, and sent answers that were 6 s old. | A rerun waits for as long as the run before it took. |
| A panel that was refused as biased was never measured. It stayed in the lane for untried queries at full priority, with 1.5 s of CPU each time. | A refusal is a measure too. |
| An attempt of 10 s used up the patience that is meant for dead servers. The next one had 200 ms to reach the controllers, and failed with `57P03`. A pause of 500 ms late in a build did the same. | Time spent on live servers does not count. |
| The first join waited 8 to 15 s for a tablet server to start its engine, which runs at a low priority. | A gateway's rehearsal reads a few rows of each table without a sample. |
| The optimizing compiler took about as much of a sample server's CPU as its queries did, with six times the share of a long scan. | It now has the long scans' priority, on sample servers and gateways. |

## Measured

This is the stage `first` of `bench/sixth-corpus` on 10 million rows, with all nodes and the load on eight quiet cores. Each row is one run, and rows with the same letter had the same seed. Answers were not checked.

| | seed | misses | age p50; p99 at 1%, ms | dashboard p99, s |
| --- | --- | --- | --- | --- |
| 8ddfd5cc, with ZGC and the gateways' rehearsal | b | 1 | 145; 1,647 | 14.0 |
| G1, the new rule for reruns, and no rehearsal | a | 13 | 586; 5,046 | 48.0 |
| that, with every node's compiler lowered from outside | a | 1 | 590; 3,113 | 24.8 |
| the other mends but the join's, and the compiler lowered on the two roles | a | 0 | 631; 3,244 | 35.9 |
| the same | b | 4 | 514; 3,342 | 39.6 |
| with the rehearsal again, and cheaper builds of many groups (22d3cdf4) | b | 0 | 86; 836 | 7.4 |

**Deleting the gateways' rehearsal was a mistake.** [One earlier pair of runs](serving-many-panels.md#the-first-minute) had shown no gain. But every run without it was far slower than those with it, so it is back.
No pair differs in the rehearsal alone. Only the compiler's priority was varied by itself, once.

At ebc373cb the minute after a failover had no miss, an age p99 of 162 ms and a dashboard p99 of 860 ms, in one run. Its first minute had 120 misses, and one of 8ddfd5cc had 360.
The latter's were all of a 1% sample that was not yet ready after the start, so that pair is left out of the table.

**The target of 1 s is still missed.** Two gateways' queries need half a core once warm. In their first minute they took 2.5, much of it for the compilers. Code that is compiled ahead of time would be the next thing to try.

## Not built

The other replica of a shard still keeps nothing for a failover. Keeping every result twice would double the memory and the upkeep, and gateways would still have to fetch counted values from all shards again.

## Ahead-of-time caches

JDK 25 can store loaded and linked classes and methods' profiles, but no compiled code. With a node's options, which name ZGC and the vector module, it made a cache but reported `no aot-linked classes`, so we went no further.

Two runs of `bench/twenty-shards.py real --rows 3000000` had first minutes of 6.5 and 11 s (93065283, and just before 4b018312). Their two gateways shared four cores with the tablet servers and the load, and were starved: the slowest panel had 0.66 s of CPU in 7.3 s.
A gateway's panel took 39 ms of CPU in the first seconds, 12 after half a minute, and 8 after two. Its classes were nearly all loaded by then, so it is the compiling that takes time.

At full size the shards were the limit instead. For its first seconds nearly every panel is new, and one panel on JSON took a shard 11 s of CPU. **That alone is over a second on eight cores,** so the target needs such columns derived before anyone asks.
