# A client that does not feed congestion

## The problem

At [1,008 servers](a-thousand-servers.md) a write took 1.3 s at the median. A client writes to each server only every 65 ms, so each write is a request, an answer and an acknowledgement.
`bench/write-costs client` reproduces that with 1,008 stand-ins, 15,500 writes a second, TLS, and loopback limited to 15,000 packets a second. It checks that each mutation was applied once.
The client took the queue that it had made for stalled servers, asked who leads, and tried followers, which made the queue longer.

## Options

| option | verdict |
| --- | --- |
| Patience alone | In a prototype it ended the redirects, and left p99 at 2.4 s. |
| Each connection lingers while round trips are long | In that prototype, p99 733 ms. The wait is inside the transport, where timeouts count it and the simulator does not see it. |
| One unanswered packet for each server | A thousand servers still fill the network's queue, in which ticks wait. Not built. |
| A window of unanswered packets for the whole client | A lost zone's servers would hold all its places. Not built. |
| **A limit on messages a second, with the servers in line** | Chosen. [The notes](../docs/internals/turns.md#scarce-packets) describe it. |

The signal is the quickest answer of a period, as in CoDel, because one slow server cannot move that. The limit comes from the rate of answers, as in BBR, so it is about right after one step.

Three runs of each, alternately, with the client on two cores of its own in a loaded machine. Cells are the range of six windows of 4 s.

| | old, bd1343cf | new, 00992adb |
| --- | --- | --- |
| no limit: µs a mutation, with 7 to 11 for making rows | 92 to 106 | 56 to 79 |
| its writes' p50; p99, ms | 3.3 to 3.9; 11 to 30 | 5.9 to 6.5; 15 to 36 |
| 15,000 packets a second: p50; p99, ms | 334 to 420; 2,441 to 2,753 | 191 to 198; 391 to 401 |
| its redirects in a window | 18,417 to 27,313 | 0 |
| its µs a mutation | 101 to 127 | 43 to 60 |
| the limit's first 4 s: p99, ms; redirects | 1,860 to 1,901; 5,846 to 17,250 | 528 to 631; 0, with 150 to 677 questions about who leads |

In one of the old runs a write failed, after waiting too long to be sent. All other runs passed their check.

**The roofline.** 15,000 packets are 5,000 exchanges, so each server's turn comes every 200 ms at best: a p50 of 100 ms, and a p99 of 200. The client is within twice that. It sends 13,400 packets a second, and its limit swings. The first form, which rose by a fixed 5% and fell after one late period, had 150 and 300 to 390 ms in one run.

## What we got wrong

- **A pause looked like congestion.** It makes one period late and leaves it few answers, so the limit fell to its floor, and p99 was 300 ms with no limit on the network. It now takes two late periods running.
- **Reads cannot be samples.** They are answered sooner than any write, so a period without one would look late. That was found on paper.
- **When all servers turn slow, sending less does not help.** The limit goes to its floor, and the client then takes the new time for the usual one. In `CongestionTest` writes were held for up to 150 ms meanwhile. Many clients that fill a link even at their floors would draw the same conclusion, wrongly. That is untested.

## The CPU

The target of 45 µs a mutation is missed. These ran within a minute of each other on two cores each of a loaded machine, with turns and without the index below. The old code took 97 to 101 µs in another run there.

| | µs | write p99, ms |
| --- | --- | --- |
| all sockets on the client's loop | 74, 66, 69 | 64 to 148 |
| spread over three more threads, as before, which now read in turns too | 80, 72, and 66 in a window with the false limit above | 18 to 20, and 297 |

One loop was nearly 90% busy at this rate, so it saved a tenth of the CPU and halved what a client can carry. The threads stay.
Calls no longer get timers unless they last: each had had three. A packed index of the queues and a bookmark for each route replaced two searches of trees, which were a tenth of the profile.

What is left on one loop is the kernel 21%, TLS and Netty 19%, making rows and sleeping in the benchmark 17%, and the client's own requests, windows and futures about 25%.
A thread that only sends and receives, with no timeouts and no order, took 32 µs on a quieter machine where the old client took 85 to 91. Each connection is used so seldom that all its state has left the cache.

A gateway uses the same client, and so has the limit, the patience and the turns. Its gain was not measured.
