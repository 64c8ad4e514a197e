# One stalled server

## The problem

The watermark is a minimum over all tablet servers, and an election began after 700 ms. So any shorter stall was every answer's, and at 1,000 servers one stall of 500 ms an hour on each would keep answers over 250 ms old for 8% of the time.

## Options

| option | verdict |
| --- | --- |
| A shorter election timeout | One follower with a bad link would stand again and again. Each time ends its generation, which stops time in all its groups until they have spoken. |
| A named deputy with warm feeds | It may lack the last entry, and then cannot win. Feeds need no warming: one round trip finds the frontier. |
| Followers forward while the leader is away | They cannot close time, since the leader may yet commit below it. |
| **Nodes tell each other whom they suspect, and followers stand once most agree** | It is an ordinary election, so safety is untouched. |

The suspicion rides on the beats, so it costs one message a peer for all groups. The follower that comes to agree last stands first, unless its log is the shorter. The controllers' check of a new leader stayed, as it takes 5 to 25 ms.

Three other waits showed once that one was gone. Groups spoke after a change of generation only once a tick. A new leader needs two ticks before it forwards, so a change of leaders now brings quick ticks. And a client waited a second before it tried another replica.
Shortening that would send whole writes to the followers of every slow disk, so it asks one small question for each silent server instead.

## Measured

Worst age of a probe, and slowest write, in ms, for three stalls of 500 ms. Every history that ran to its end passed the checker.

| | before | now |
| --- | --- | --- |
| 6 servers on 8 cores, one after the other: age | 594, 553, 514 | 328, 315, 227 |
| writes | 528, 553, 522 | 340, 293, 212 |
| both clusters at once on those 8 cores: age | 565, 553, 545 | 342, 401, 245 |
| both at once, with five times as much work as cores: age | 586, 557, 522 | 512, 279, 150 |
| writes | 590, 522, 514 | 477, 264, 157 |
| the final code on 8 calm cores: age; writes | | 141, 133, 122; 154, 144, 134 |
| simulated, 200 servers, one lost for good: watermark age | 785 at 300 servers | 121 |

A stall is noticed after twice the usual silence, so the figures follow the machine's noise. [The earlier figures](earlier-figures.md#when-one-node-fails) have the last run.

## False alarms

A needless election repeats the writes in flight, and has the new leader scan its tablet for column limits. The first rule went only by recent silences, and ignored those over 400 ms as true alarms. It made no false alarm on crowded cores.
But with six times as much work as cores and cold processes, it **changed leaders 61 times in 25 s** where the old code changed none, and its loops were held up for 30 s longer. Write p99 in that phase was 3.8 s against 0.27.

Reading the code gave three causes. Long silences were common, and did not count. Servers that were starved themselves took over from their like. And a sync's time includes the wait for the loop, so a held-up loop passed for a stalled disk.
Now a long silence counts if it soon follows another, and a node that has been late judges neither others nor its disk. The same comparison then had no new leader in 72 s, cold start included.

## The collector

Three tablet servers with the same replicas ran side by side with different flags, at 6,000 mutations a second. Each group of rows is one run.

| | pauses over 1 ms: sum; longest | CPU | resident MB |
| --- | --- | --- | --- |
| G1 as it was, 60 s on 6 cores | 254; 21 ms | 1 | 591 |
| G1, tenuring at once | 296; 17 | 1.01 | 495 |
| ZGC | 13; 4 | 1.05 | 857 |
| G1 as it was, 80 s on 4 cores | 636; 57 | 1 | 577 |
| G1 with a goal of 25 ms | 538; 47 | 0.99 | 598 |
| **G1 with a goal of 8 ms** | 381; 38 | 1.00 | 663 |

ZGC ends the pauses, but fills its heap: a gateway took 2.2 GB instead of 0.3. Writes already miss their target for CPU, and the memory accounts were not tried with its larger references. It may be right for 1,000 servers, of which four are in a pause at any time.

The longest pause was our own. An idle server made a full collection of 43 to 56 ms every 30 s, to give memory back. It is now concurrent, with a pause of 5 ms, and an idle server keeps 85 MB more.

## Planned restarts

A timeline of a rolling restart showed three things.

- A restarted server said that it was healthy while its loop was still held up for a second at a time. The next one then stopped, and every commit needed the cold one. Health now waits until ticks are on time.
- The balancer handed leaders back to the server that was stopping, and those tablets took no writes for a second. A stopping node now declines in its beats.
- The first leader on a restarted server held its loop for up to 460 ms, probably while classes were loaded. A stopping node now prefers the voter that has run longest, but each server has to lead for the first time once. **This is not mended.**

With the first change, on three servers, age p99 was 217 ms against a calm 118. Before, on six servers and at three times the load, it was 1,040 against 111. The target of 1.2 times is missed. A handover itself takes 40 ms.
Restarts of controllers, sample servers and gateways gave 510 to 700 ms. On one machine a starting process also takes a core or two from all the others.
