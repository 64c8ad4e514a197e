# From one machine to 600 servers

## First, one server to a machine

The plan was 10, 30, 100 and then 600 tablet servers, each on a machine of 2 cores. The pool of machines would not give them: two
first requests for 15 were refused, a later one for 86 more was refused, and those that went through came back 4 of 22 and 6 of 48
short. 56 was all that could be had at once. Every run passed `check`, at 3,333 mutations a second a server.

| tablet servers | 10 | 25 | 30 | 56 |
| --- | --- | --- | --- | --- |
| write p50; p99, ms | 15; 51 | 20; 61 | 20; 67 | 30; 95 |
| answer age p99, ms | 204 | 208 | 274 | 485 |
| commit | ecdd200 | 7a0eff0 | 11a310a | 1fb9496 |

## Bottlenecks up to 56

**System calls, not Java.** At 10 servers each used 1.2 to 1.4 cores for 3,333 writes a second, still warming up, and over
half of the machine's busy time was in the kernel. A 15 s flight recording was flat: applying 37% of the Java samples, TLS
12%, MicroRaft 12%. A write that arrives alone costs its own message to each follower and its own sync, so the cure that was
tried is to pace proposals and syncs on a busy node. We expected a clear gain and **did not see one**: 25 servers without
pacing used 0.58 to 0.74 cores each, 30 with it 0.60 to 0.86, and 56 with it 0.52 to 0.74. So the first figure was probably
warm-up, and the gain from pacing is unproven.

**Write latency grows with the cluster**: p50 15, 20, 20 and 30 ms, and p99 51, 61, 67 and 95, against a target of 25. The
tablet servers' own CPU stays flat, while their machines are at 1.3 of 2 cores with the tunnel, whose round trip is 2 ms at
best. A write waits for the client's request in flight, the leader's append in flight, and two round trips. With 3,000 writes
a second on four servers, p50 was 7.7 ms. We have not separated queueing on the load generators from queueing on the servers.

**Clients lose their batching as tablets multiply.** Seven generators with two clients each spread 13,000 writes a second a
client over 448 tablets, so nearly every request carries one row. At 600 servers each client would also hold 600 connections.
One request for each server instead of each tablet is the obvious next step.

**Sample servers' CPU** was 1.3 cores each at 56 servers with only 220,000 sampled rows. Nearly all of that is a fixed cost for
each panel and shard, and for each tablet server's message at each tick.

## Then eight servers to a machine

Machines were scarce by number more than by size, so the next runs put 8 servers on each machine of 8 cores, and asked for more
machines every quarter of an hour. A trial showed that this fits: 0.55 cores a server, and 5.7 a machine with the kernel and the tunnel. The
commands were rehearsed on 10, 19, 31 and 48 machines before the run on 89. `docs/scale.md` of e1e024f7 has the figures: at 10 and 280 servers of
1793397, at 24 of 7cc2db5, at 88 of 329c946, at 168 of 320d3a4, at 600 of be06f35, and simulated of 278d0f1. What it costs is write
latency: 4.5 ms at p50 on those machines when idle, and 20 ms when they are 80% busy, with a round trip of 3 ms and an fsync of 0.5.

![Worst answer age and write p99 for each second at 600 tablet servers](../docs/images/faults-at-600-servers.svg)

**Needless moves.** Losing 192 replicas led to 330 moves at 88 servers and 518 at 168. We took them for a repair gone wrong. The
repair was exact, and the rest was balancing, because a bulk load makes even servers look uneven for a while. An imbalance must now
last three minutes. That left 74 balancing moves at 280 servers and 198 at 600, whose need we have not looked into.

**600 servers on 21 machines** came before there were machines for the real run. With 29 servers on 8 cores, ticks alone took a third of
the machine, and 60,000 mutations a second saturated it. Answer age p99 was 1.5 s, and 5.5 s at worst when a machine was cut off. It passed `check`, and
showed the next bottleneck: a new 2% sample took **171 s**, against 6 s at 168 servers.

**The tree of frontiers.** Our first guess for those 171 s was a loop of timeouts, in which a chunk that waits 15 s is sent again and
must then replace its own rows. We never saw that. Thread dumps during the next backfill, at 280 servers, showed a store that was often
idle, and an event loop that was 64% busy even with no writes. 80% of its samples were in `Coverage.acceptSegment`. Every tablet sends a
segment for each band at each tick, 90,000 a second to one server, and each took about sixteen descents of a tree of long keys. A segment
that follows on now takes one (55cd500). At 600 servers the sample was then ready in 9 s. That run also had five sample servers instead of
three, half the tick, and machines that were not starved, so it does not say how much of the gain was this change.

**The load generators.** At 600 servers each of 11 made 182,000 mutations a second. On the two whose machines were about half busy, write
p99 was 77 and 80 ms. On those that were three quarters busy it was 214 to 281 ms. Their own schedule was at most 7 ms late at p99,
so the wait is in the Java client or in the machine's tunnel. We did not find out which.

**Stalls while loading.** Four of 600 servers were silent for long enough to be called down, while the table was made and loaded. They came
back by themselves, and the cause is not known.

**Not run:** 100 or 600 machines with one server each, a repeat of the run at 600, and tables near the real size. A server held 100,000 rows.

## What the fault runs found

The first two runs of 30 minutes, of 119f38e and 1fb9496 with 65 and 54 faults, broke no promise. In the second, 1,203 writes were refused with `22023`,
which clients do not retry. The one source of that code for a well-formed write is the guard against a timestamp far ahead of the
clock, and in that run the controllers had all restarted with their dates hours ahead, so the cluster's clock leapt. A tablet server
that had not heard yet took an honest client's timestamp for a wild one. The guard now answers `57P03`, which is retried.
The third, of b045ae6 with 11 tablet servers, 70 faults and 10.8 million writes, refused 128 of 30,000 panels.

The fourth is below, and refused thirteen times as many. It had 3 sample servers instead of 5, and added old disks, a slow
disk and a lossy network to the faults. The two runs drew different faults, so they do not say whether the code became less available.

## The fourth fault run

A run of 30 minutes at commit ae2a7b0, with TLS, passed `check` and a final audit. It had 6 tablet servers, 3 sample servers, a million
rows, 4,000 mutations a second and 100 analysts. Its 61 faults were power loss of one node or of all of a role, emptied and old disks, pauses,
partitions (one way too), two destroyed machines, a slow disk, a lossy network, and dates moved by hours.

| | |
| --- | --- |
| writes; those that failed or had an unknown outcome | 7.2 million; 0 |
| writes checked; watermarks checked | 1,013,840; 32,101 |
| of 30,000 panels: refused; lost with their connection; marked as of unknown age | 1,719; 185; 938 |
| all missed panels, stale ones included | 3,979 |
| answers under a second old again, after a fault of one node | within about 2 s; 5 s for the slow disk |
| the same, after all nodes of a role went down and were started again | 11 to 15 s from the fault |

One partition held the samples back for all of its 20 s. It came before a node with an old disk had joined again, and a tablet
waits for such a node rather than risk a write.

## A mistake in the measurement

Two runs of one cluster gave median answer ages of 85 and 160 ms. Analysts were spaced exactly 200 ms apart and the tick was
100 ms, so within a run all of them met the tick at the same phase, and each run drew another phase. They now start at a random
point of their slot. The runs at 10, 20 and 25 servers are from before that, so their ages may be off by up to a tick.

## Doubling a cluster on one machine

Real processes on one shared 32-core machine with 125 GB, with 3 controllers, 2 sample servers and 2 gateways. Each run
doubled its tablet servers, with no operator. The machine was overloaded throughout (load average 100 to 280), so there
are no latencies here.

| tablet servers | 10, then 20 | 50, then 100 |
| --- | --- | --- |
| tablets; rows | 40; 200,000 | 400; 400,000 |
| mutations a second, with 12 analysts | 2,000, during the doubling | 3,000, mostly after it |
| from the new servers being up to no move under way | 20 s | 20 s; a few more moves followed for 45 s |
| moves, with the least that give an even spread | 62 (60) | 620 in the whole run (600) |
| replicas on a server at the end | 6 | 11 to 13 |
| controllers' leader, before and after: memory; threads | 182, 186 MB; 37, 31 | 206, 235 MB; 31, 31 |
| the same: share of one core, over 10 s | 20%, 11% | 9%, 7% |
| one tablet server, before and after: memory; threads | 362, 341 MB; 39, 40 | 216, 258 MB; 38, 39 |
| the same: sockets | 25, 46 | 21, 29 |
| answers refused, failed or stale | 0 of 1,330 | 0 of 2,050 |
| `check` | passed | passed |

The larger run's table was loaded late, so its doubling mostly moved empty tablets.

```sh
bin/minitable cluster start --dir big --tablet-servers 50
bin/minitable workload --dir big --history history --rows 400000 --tablets 400 --rate 3000 \
    --analysts 12 --refresh-seconds 10 --samples 0.1%,1%,10% --seconds 170 &
sleep 55
bin/minitable cluster start --dir big --tablet-servers 100
wait
bin/minitable check history
```
