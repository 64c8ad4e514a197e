# Paying for each turn: an own Raft core, and idle tablets

## The problem

At 10,000 single mutations a second on 100 tablets, nearly every row had its own entry, appends and replies, and cost 220 to 280 µs.
Each idle tablet also wrote, synced, applied and forwarded a tick 20 times a second: 0.1 core for 100 replicas, and 1 core for 3,000.

**The idle cost fell by more than half at 100 replicas, and is 0.07 core at 3,000. The cost of a write hardly moved.**

## Two designs

The prototype of a log for each team is commit 9831cf1e. It runs both designs on the new core, with real sockets and synced logs, no
store and no clients: three servers in one process, 99 tablets, turns of 4 ms. Runs alternated, on a machine with a load average of 35 to 150.

| | a log for each tablet | a log for each leader of a team |
| --- | --- | --- |
| µs a row, all three replicas | 76, 73, 83 | 62, 62, 64 |
| a move between logs on the same servers | a handover | two commits, 2.2 to 2.5 ms without writes, and a protocol of its own |
| a move to other servers | the tablet's bytes | the same bytes, and then those two commits |
| sources when a server is lost | every peer in its team of 7 | two |

The last two rows are reasoned, not run. At the 60 MB/s measured for one move, 50 GB take 14 minutes from one source: about 7 from two, and
2.3 from six if their targets differ too.

So a shared log saves 14 µs of replication, and most of the 62 is the turn's own sends and sync. It would also share retry and progress records, which the
prototype does not measure. We kept a log for each tablet: placement, moves, repair and every fault test stay as they are.

## The core

MicroRaft took under a tenth of the CPU, but it has no notion of a node, and so none of an idle group.

**Heartbeats.** Flat heartbeats for each group would still be 160,000 encodings and decodings a second at 3,000 replicas (*estimate*). Agreeing on a set of resting groups needs a
protocol that survives lost messages. Instead each node has one *generation*, which changes whenever any of its replicas stops leading or following. An
acknowledgement is tied to the generation that it came in, and every later beat of that generation repeats it. Reads and closed time use the same fact.
The price is one round of heartbeats for all groups whenever one changes its leader or members.

**Closing time.**

| option | verdict |
| --- | --- |
| A new leader reads the controllers' clock. | Writes must go on without controllers. |
| A horizon in each tablet's log, a second ahead. | An entry a second for each tablet, and a second more for each failover. |
| A floor that is reserved ahead on disk. | After a restart it is ahead of the clock, and ages would be wrong. |
| **One floor for the node, synced at each tick and carried by every beat.** | One sync and one message a peer, whatever the number of tablets. |

A node's floor rises while one of its replicas lags, so a branch that began at the floor would hide lost entries. Lineages therefore state closed
time apart. With that check planted out, seed 731 lost a write unreported.

## What each change gained

One 8-core virtual machine ran the servers and 150 clients, on a million rows. Its host was shared, and at times took a quarter of its CPU:
**one build's CPU varied from 156 to 262 µs**. Each line is one checked run, compilers left out. The first group is in the order of the runs, and so is the second.

| build | µs a mutation | write p50; p99, ms | idle cores a server |
| --- | --- | --- | --- |
| the core alone, ticks still entries | 215 | 17; 150 | 0.107 |
| before (da31aeb2) | 278 | 15; 70 | 0.131 |
| the first release | 249 | 29; 88 | 0.136 |
| closed time and resting feeds (96108ba2) | 260 | 7; 27 | 0.096 |
| | | | |
| and shared closed time, lazier reports and polls | 249 | 8; 35 | 0.044 |
| before | 261 | 10; 32 | 0.105 |
| the first release | 250 | 6; 19 | 0.103 |
| shared closed time again | 262 | 8; 38 | 0.041 |
| before | 266 | 16; 60 | 0.109 |

With 3,000 replicas, on a busy machine, a server used 0.13 core while each of its 1,000 leaders was asked four times a tick how far it had closed. Half of that
was cache misses in that one loop. Once tablets with the same voters shared one time it used 0.067.

These were switched on and off in running servers, four windows of 3 s each, and none could be told from the noise. None was kept.

| | µs |
| --- | --- |
| as it is | 246, 262, 192, 210 |
| the loop sleeps 250 µs between polls of its sockets; 500 µs | 253, 247, 204, 226; 250, 262, 224, 239 |
| followers apply eight entries at a time | 228, 237, 235, 206 |
| syncing after 700 µs, not 300 | 239, 210, 241, 233 |
| turns of 4 ms | 220, 214, 247, 198 |
| all of them | 235, 227, 219, 209 |

Huge pages for the heap gave 184 to 207 against 156 to 189, in other minutes. A loop this busy seldom sleeps, so these deserve a second try on a quiet machine.

## Where a write's CPU is now

| share of a tablet server | |
| --- | --- |
| parsing and applying entries, a third of it retry records | 17% |
| sends, most of them answers to clients | 14% |
| loading rows from RocksDB | 13% |
| writing and syncing the log | 12% |
| inserting into RocksDB | 6% |
| taking and proposing writes | 5% |
| the Raft core and its flat messages | 4% |

The rest is Netty, epoll and the collector. The roofline for replication is the turn: six sends, six receives and one sync, about 30 µs a mutation at 4 ms
on a quiet machine of this kind. The target of 80 µs needs cheaper answers to clients, fewer reads and flat retry records, not a cheaper Raft.

## What we got wrong

- **We expected flat messages to cut a write's cost by a third.** A flat profile stays flat.
- **Floors made the clock leap for ever.** A server got a leap from its peers' floors before its own heartbeat, took its tablets to be ahead, and asked for the next:
  157 leaps in one seed, found after 10,000 others had passed. The controllers now leap only over a time that they have not reached.
- **A follower of a lost history halted** when a restored leader offered other entries at committed indexes. It now keeps its own, and does not follow.
- **A blank replica waited for a snapshot** as late as one that a dead leader had offered. Followers learn of commits later now, which brought that out.
- **`ScaleRunTest` measured 2 s**, in which the clients' choices moved its figure between 5.1 and 6.9 messages a second for each added server. Over 20 s it was 6.5, past the
  limit of 6. Committing the servers' reports of lineages together brought it to 6.0, which leaves no margin.
