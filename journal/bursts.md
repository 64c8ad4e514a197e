# Bursts: what is sent and never written

## The problem

At three times a tablet's capacity, the worst ten seconds had [73% of it](late-servers.md#failures-at-full-load), and simulated clients sent about ten times the bytes that were acknowledged.
We put that down to refusals: a tablet refuses what it cannot begin within a second, after the bytes have come.

## What it was

`OverloadedTabletTest` has 24 clients offer rows of 16 kB to one tablet whose links carry 125 a second. Cells are rows in 12 s of virtual time, and each line adds to the last.

| | sent | acknowledged, of 1,500 |
| --- | --- | --- |
| A refusal halves the client's next requests | 13,139 | 1,034 |
| A client waits twice as long as the server's slowest recent write | 8,105 | 1,507 |
| No handover is offered to a follower that lacks what was appended 250 ms ago | 1,811 | 1,508 |

The code before all three fails the test on the acknowledged rows too. Its counts were not kept, so the first line's gain is not known.

**Refusals were the least of it.** Counting answers by kind showed fifteen redirects for each refusal.

- A client whose one request waits for over a second takes the server for silent, and sends the whole request to a follower, and back. A stopped server is found by small questions anyway, so this patience can follow the load.
- The controllers took the busy leader for slow, and told it to hand over. For a second it redirected every write, the successor did not catch up, and it all began again.

## Options that were not built

| option | verdict |
| --- | --- |
| The tablet keeps requests for longer | Clients of several tablets see later calls answered, and send copies, which would be logged too. |
| A refusal names a time to come back | It needs a new field and a virtual queue, and the first copy is still paid for. |
| Send a refused request in pieces | It changes what a retry of a request in doubt looks like. Sizing only new requests needs no such argument. |

## The benchmark's figure is mostly its own noise

`bench/failures --faults OVERLOAD` sets the capacity by syncs of 150 ms. A follower has two appends of 512 kB in flight, and each takes one sync or two, as it happens to meet the sync under way.
So with a full queue and nothing wrong the rate wanders between about 100 and 200 a second. One run of d74b7a4f had windows from 122 to 171, and took its capacity from one of 125: that is 98%, where the same code gave 73% with a capacity of 154.

## On real processes

One checked run each, on three cores of their own, with 20 other mutations a second and without the optimizing compiler:

| puts a second | capacity, from one window | windows under a backlog | the least |
| --- | --- | --- | --- |
| d74b7a4f | 125 | 122 to 171 | 98% |
| 6e571664 | 247 | 217 to 261 | 88% |

So the tablet takes about 1.6 times as much, and more evenly, probably because smaller entries fill the appends better. **The target of 90% is still missed,** since the one window that gave the capacity was among the best.
