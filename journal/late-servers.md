# One late server

## The problem

The watermark is a minimum over all tablet servers. Followers replaced [a silent leader](stalled-servers.md) in about 130 ms, and the controllers [a slow one](bad-machines.md) after 3 s.
A server that is starved, stutters, syncs slowly or loses packets fell between the two. On [1,008 servers](a-thousand-servers.md) one such machine set the calm p99 of 2.3 s.

The targets are a worst age of 250 ms, writes that resume in 300 ms, and no election when all are slow. **The first two are met for a slow disk, nearly for starvation and loss, and not for stuttering. The third is missed, and that case is now worse than before.**

[A later change](elections-that-do-not-pay.md) replaced the rules below, after they had made servers depose each other without end.

## Measured

```sh
TABLET_SERVERS=12 MINITABLE_JAVA_OPTIONS=-XX:TieredStopAtLevel=1 bench/failures --scattered --rows 100000 --analysts 20 --tablets 240 --rate 4000 \
  --warm-up-seconds 20 --phase-seconds 6 --faults NONE,STARVED,STUTTERING,SLOW_DISK,LOSSY_SERVER,ALL_STARVED
```

Old (`f4de5fc0`) and new (`700e8671`, just before a rebase) ran in turn, three times each, on 13 cores of a 32-core AMD EPYC virtual machine. Its other cores ran the three saturated clusters that are described below.
Other work landed between the two commits too. All six histories passed the checker. Ages are the probe's, in ms.

| for 6 s | worst age: old | new | median age: old | new | slowest write: old | new |
| --- | --- | --- | --- | --- | --- | --- |
| no fault | 118, 108, 72 | 114, 77, 114 | 35, 27, 26 | 38, 29, 33 | 85, 85, 66 | 100, 67, 107 |
| one shares a core with 16 busy loops | 419, 311, 236 | 225, 245, **290** | 32, 28, 28 | 36, 26, 33 | 423, 301, 282 | 290, 235, 280 |
| one runs 3 ms in 43 | 1,818, 2,129, 2,179 | **634, 430, 372** | 639, 831, 489 | 49, 39, 31 | 2,146, 2,424, 1,728 | **720, 671, 417** |
| one syncs in 90 ms | 303, 255, 411 | 218, 156, 174 | 178, 174, 176 | 47, 32, 30 | 344, 356, 481 | 205, 207, 201 |
| one loses 10% of its packets, both ways | 856, 1,089, 655 | 191, **260**, 147 | 203, 201, 52 | 43, 33, 31 | 880, 1,130, 692 | **313, 346, 378** |
| all share each core with 4 busy loops | 827, 696, 1,835 | **3,309, 1,892, 2,834** | 452, 325, 917 | 598, 639, 720 | 798, 602, 2,457 | 3,604, 1,654, 2,424 |

When all were starved the old code elected nobody, and the new made 35, 41 and 50 leaders.

**The floor** for this design is about 160 ms: a calm age of 30, 88 to be sure of the delay, and 40 for an election and the new leader's first delivery. A slow disk is near it.

## Options

| the signal | verdict |
| --- | --- |
| How far each server's changes have reached the samples, against its team's best | A prototype gave 125 to 235 ms with one shard, and nothing for loss. With many shards, one whose replicas both stall accuses just the servers that feed it. A server that leads nothing has no such time, so it looks well. |
| The cluster time of the sender's oldest unfinished tick | Not built. After a leap of the clock, the last server to hear of it would look seconds late. |
| The kernel's count of repeated packets | Not built. It sees only loss, and the simulator could not run it. |
| **The sender's own delays, plus the beat's time in transit above the recent least** | Chosen. It needs no common clock, and shows a server's state also while it leads nothing. |

| the remedy | verdict |
| --- | --- |
| The late leader hands over | Each step would wait for the very server that is late. |
| Followers stand, as for a stall | Each append from the late leader ends a candidacy, or makes the voter's log the longer. |
| **Followers drop its appends for three ticks, and stand** | Chosen. The network may drop any message, so safety is untouched. |

It replaced the rule by which a leader handed over after ten usual syncs, which also fired when all disks turned slow. So until an upgrade is finished, a hung disk costs 700 ms again, not 100.

## The steps, and the wrong guesses

Each row adds to the last. These are single runs of six servers at 2,000 mutations a second, on eight cores of a shared machine, with phases of 5 or 7 s. They show causes, not gains. Cells are the worst age in ms.

| | starved | stutters | slow disk | loss | elections when all starve |
| --- | --- | --- | --- | --- | --- |
| A limit of three times the median peak (twelve servers, which saturated those cores) | 918 | 729 | 393 | 1,045 | 0 |
| One tick, plus three times the peak's excess over that | 266 | 942 | 287 | 514 | 8 |
| Fewer than half may be late, not a third | 434 | 199 | 170 | 475 | |
| Silence counts, and a beat that admits a delay is followed up | 1,020 | 199 | 162 | 159 | 95 |
| An outvoting follower stands at once. A delay must be three times the others' latest. | 424, 248, 248 | | | | 19, 15 |

- **The first limit was too blunt.** Peaks of 50 ms are ordinary on busy cores, and made it 150. Sharpening it is also what brought elections when all starve.
- **A third of five is one.** In three zones a server has four peers, so the last phase's victim probably still held the only mark.
- **A starved server cannot say that it is late.** Its loop stood still for up to a second at a time.
- **The 1,020 ms** came though all four peers had marked the server within 175 ms. By our reading, an append fell between a pre-vote and its vote, and the follower with the longer log then waited out the whole election timeout. `RaftTest` stages that.
- **The 424 ms:** one follower gave its verdict 135 ms after the other three, and each group needs both of its own. Two verdicts now lower a third server's bar.
- **A learner is silent** until it knows that it is a member, and was marked for 5 s. A verdict from silence now falls if the next beat shows no delay.
- **One overloaded tablet** made its leader look late. In a simulated burst that gave 146, 105 and 115 writes a second with four elections, against 167, 138 and 161. So ticks count only if nearly all of three or more tablets lag, and waiting behind a large batch does not count.

**Lost packets.** A feed has one message in flight, so TCP has no later packet by which to notice a loss, and waits 200 ms. Up to six empty deliveries now follow an overdue one. That was in every run above, and was not measured by itself.

**Flushes** now come early by chance after a start or a common flush, and run at a sixth of the priority. No run here was long enough to reach a flush, so that gain is **not measured**.

## What stands in the way

**All starved.** The busy loops start one after another, so for a moment one server really is the only late one. Its groups are then electing when the others slow down too. That is our reading: the runs' logs were not kept, but `LateLeaderTest` shows it as a known bug.
There, six such onsets made 28 leaders if they were spread over 400 ms, and none if over 100 ms with shorter stops. Demanding that most servers be within half a tick, not a third of the delay, made 16. The product now has that rule, and withdraws all verdicts once most servers are slow.
The test's four onsets still make 7. **Both rules came after the runs above, and are not timed on real processes,** where they may also delay a true verdict. No rule can tell the first of many from the only one within 90 ms, so elections would have to be cheap under starvation too.

**Stuttering** is over the target, and not traced. Each stop of 40 ms is under the limit, so the verdict probably waits until a backlog has grown.

**Writes under loss** take a little over 300 ms. That is not traced either.

## At 1,000 servers

This is arithmetic, from the stalls that [the second large run](a-thousand-servers.md#the-second-answer) counted: 6.7 a server and hour over 100 ms.

- That is two verdicts a second, each moving 20 leaders. With a probation of 5 s, about 1% of the servers lead nothing at any time.
- A stall then costs about 130 ms on top of the calm age. So a p99 of 250 ms needs a calm age near 100, where that run had 214.
- The tick stays at 50 ms. A server's 20 tablets lie in about 13 of 20 shards, so each sample server has some 650 feeders and 1,000 segments a tick, which it reckons at 18 ms. Teams that kept to one shard would cut that to 6 ms, which still does not earn a tick of 25.

## Failures at full load

**A zone's return and a rolling restart have no sound figure.** Three clusters of six servers ran beside the one above, on six or seven cores each at 8,000 and 12,000 mutations a second. That was beyond their capacity while cold: before any fault, write p99 was 1.6 to 46 s.
Most ran into a time limit, and none reached the checker.

| worst age, ms, in the runs that got so far | old | new | new, with the optimizing compiler at a low priority |
| --- | --- | --- | --- |
| a zone returns after 20 s | 2,195, 2,867, 2,023, 1,728 | 1,466, 1,802 | 3,620, 3,801, 2,113 |
| the tablet servers restart in turn | 2,916, 1,155 | 1,884 | |

Lowering a tablet server's compiler looks harmful, and was not kept. In the second and third rounds the **median age before any fault was 573 to 897 ms on the new code, and 305 to 598 on the old.** Whether elections or another change caused that is not known.

**Three times the capacity** (`--faults OVERLOAD`, three servers on four cores of their own, `700e8671`, one run, checked) is as before: the worst 10 s had 73% of the capacity of 154 puts a second.
During the 40 s of the burst it was 86 to 98%. The worst came over two minutes later, while the backlog drained and 35,000 puts failed and were given again. In the simulator such clients send about ten times the bytes that are acknowledged.
Requests that the tablet has no room for should be refused before they are sent, which is not built.

## Seeds

| commit | seeds | failed |
| --- | --- | --- |
| `7300eb1c`, from 4,000,000 | Stopped for want of cores, with no count | none reported |
| `db997233`, from 4,000,000 | 100, with 1,371 verdicts of lateness | 0 |

That is far short of the 10,000 that a change to replication should have.
