# Elections that do not pay

## The problem

[Taking leaders from a late server](late-servers.md) made one case worse on one machine: all servers starved. On 72 real servers, on virtual machines whose hosts took 0.7 of 8 cores on average, it made everything worse.
There was no fault, and 144,000 writes a second.

| one run each, d74b7a4f | age p50; p99 | write p99; worst |
| --- | --- | --- |
| as it was | 594; 3,719 ms | 2,310; 33,030 ms |
| the same machines, with no verdicts | 186; 1,827 | 224; 3,899 |

**Our first reading was that an election under load costs seconds. It was wrong.** Counters by server showed, on 24 servers, about 2,400 elections in 30 s with three new verdicts, nearly all on five servers.
A verdict stood for its whole probation of 5 to 80 s, and nothing kept a marked server from winning. So where the replicas of a tablet had each been late in turn, they deposed each other until a probation ended.
`SeveralLateServersTest` has 150 elections in 2 s on the old code. The tests had four servers, among which a judge could mark only one.

A traced election on real processes takes 10 to 30 ms from the second verdict.

## Options

| option | verdict |
| --- | --- |
| Followers close time and forward while the leader is late | Both must refuse its later entries below that time, and a log cannot be rewritten within a term. That is an election. |
| The late leader hands over | Each step waits for the server that is late. |
| The controllers decide, comparing all servers | They hear once a second. They already do this for lateness of 3 s. |
| The old leader closes time ahead, so that a handover is free | Writes would wait for the clock, and a tablet that is ahead of it looks like a fault. Not built. |
| Only for lateness that lasts, such as a second | About nine stalls of 100 ms in ten end by themselves within 250. But at 1,000 servers the tenth comes about every other second, and would set the p99. |
| **Depose only a leader that is late now, by followers that are quick now** | Chosen. The probation only turns down handovers. |

## One measure

The old rule had an adaptive limit, two sums, three peaks, and guards for "most are on time", "most are slow" and "fewer than half". Its limit of 50 ms was blind to stops of 40.
Now each node has a *late share*, which is the fading part of the recent past in which it was 40 ms late. A peer's is compared with the judge's own and the median.

We had hoped for one comparison. Each further rule came from a failed test or run:

| step | what showed that it was needed |
| --- | --- |
| The share must be above the median's recent peak | `StalledLeaderTest`: where every server stalls for 170 ms in turn, 117 elections for none. |
| A verdict lingers for a second, and two others lower the bar | Lost packets hold up each connection at other moments. The worst age was 494 ms without it, and 223 and 383 with it. |
| A follower joins in when a ballot comes | Each tried for 150 ms in every 2 s, and two that were out of phase refused each other for good. The old code had that too. A stuttering server gave 1,524 ms, probably for this reason. |
| The usual share counts once, not twice | On crowded cores it is about 0.1 to 0.25, and the bar was then out of reach. This came with the last step, and was not timed apart. |
| Only a voter that is late *now* has no say | A trace showed a follower's hiccup of a second earlier keeping a stuttering leader for 400 ms more. |
| No planned handover while all are late | In a trace of all starved, with 40 and 7 elections, each that we looked at was a handover by the controllers. |

On virtual time, with 12 servers, latencies of up to 2 ms and three seeds, with the share alone, before those rules:

| worst age, ms | before | after |
| --- | --- | --- |
| one runs 0.05 ms in 40 | 131 to 138, and a median of 52 to 71 for good | 52 to 91, and a median of 17 |
| two replicas of a tablet are starved for 300 ms, in turn | 126, 484, 132 | 126, 130, 120 |
| all are starved, beginning within 400 ms | 515, 1,115, 708 | 518, 602, 585 |

## A cheaper change of leader

A handover took ten hops and two waits for ticks, where a calm tick takes two hops. A new leader now logs its first entry at once, forwards as soon as that and the controllers' answer are in, and begins its first segment half a second back
instead of asking for the frontier. With latencies of up to 10 ms and four seeds, a handover's worst age went from 75–90 to 71–80 ms, against a calm 70–81, and a pause's from 227–238 to 211–235. That is less than we expected.
Most of a pause is the 100 ms of waiting to be sure. A process that has died is no longer waited for, since its port refuses its peers. That does nothing for a machine that has gone.

## The balancer

- **It handed over ten leaders a second** on 72 servers. Any number at one moment hold the watermark no longer than one, so a large cluster now gets them in one batch every 5 s.
- **It moved 689 of 1,440 tablets that it had just placed.** One machine's six servers were marked while the table was made, and their partners got twice the replicas. A new table now ignores such marks, but for leaders.
- **It kept telling an overloaded tablet's leader to hand over.** The successor could not catch up within the second allowed, and the tablet took no writes meanwhile. [Such an offer is now refused.](bursts.md)

With the first two rules and the balancer's first two changes, 72 servers had an age p50 of 85 ms and a p99 of 177, with 12 elections a second (4f6c3a51 on a017dcf4). Those were other and calmer machines, and the watermark's path had changed too, so it does not show the gain by itself.

## "When all are slow, nothing is elected"

That holds where all become slow within 30 ms: twelve seeds had no election. If they begin within 400 ms, five seeds of twelve had one to three, with a worst age of 483 to 801 ms, against 423 to 553 for the seeds without.

It cannot hold there. Until the second server is slow, the run is the same as one in which only the first is, and that one must be deposed within about 150 ms. The watch for silence, which 0.5 had, elects in those runs too.
So the `@KnownBug` stays. Its servers now begin 133 ms apart, since with random onsets it passed on some seeds by luck.

## On real processes

Three clusters ran side by side on a 32-core AMD EPYC virtual machine, old (8a8bca51) and new (6e571664) in turn, three times. All 15 histories passed the checker. Cells are the probe's worst age in ms, in the order of the runs.

**The comparison favours the old code.** It has no late faults, so the third cluster ran only beside the new. The machine then waited 54 to 88 s for its host's cores in a run, against 2 to 11.

| six servers, 13 cores, 12,000 mutations a second | old | new | slowest write: old | new |
| --- | --- | --- | --- | --- |
| no fault | 89, 69, 55 | 64, 52, 76 | 57, 56, 39 | 45, 44, 56 |
| one is killed | 311, 213, 782 | 233, 243, 303 | 303, 235, 925 | 335, 268, 372 |
| one is paused | 186, 294, 216 | **264, 372, 264** | 215, 329, 226 | **307, 421, 352** |
| one runs 50 ms in 250 | 286, 348, 397 | 372, 432, 170 | 397, 436, 475 | 407, 606, 411 |
| a zone is lost for 12 s | 146, 147, 154 | 274, 117, 209 | 696, 610, 1,122 | **1,327, 1,081, 1,245** |
| it returns | 299, 333, 238 | 387, 305, 432 | 297, 348, 218 | 428, 335, 417 |
| **three servers, 8 cores, 6,000 a second** | | | | |
| the tablet servers restart in turn | 1,269, 1,589, 261 | 1,003, 622, 921 | 3,260, 2,801, 448 | 1,392, 1,204, 1,728 |
| the controllers do | 348, 602, 1,237 | 1,228, 856, 1,089 | 471, 843, 1,278 | 1,548, 999, 839 |
| the sample servers do | 158, 217, 240 | 249, 317, 294 | | |

A pause, and the writes when a zone is lost, are worse than before. Neither is traced, and neither is why a kill still takes 230 ms though its port refuses at once. Panels were missed only when their gateway restarted, but for two just after that in one new run.

| new: six servers, 8 cores, 2,000 a second, without the optimizing compiler | worst age | slowest write |
| --- | --- | --- |
| no fault | 101, 352, 96 | 101, 520, 117 |
| one shares a core with 16 busy loops | 226, 286, 186 | 262, 307, 205 |
| one runs 3 ms in 43 | 181, 134, 233 | 266, 177, 321 |
| one syncs in 90 ms | 217, 154, 184 | 222, 205, 204 |
| one loses 10% of its packets | 204, 207, 329 | 364, 220, 499 |
| all are starved | 745, 729, 753 | 913, 950, 888 |

When all were starved there were 21, 0 and 4 elections. They may include the last phase's leaders going back, and the age does not follow them.
[The earlier figures](late-servers.md#measured) are of twelve servers on 13 cores. Such a cluster on 10 crowded cores gave 172 to 811 ms for one starved or stuttering server just before the last two rules, and d74b7a4f gave 377 and 487.

## Seeds

None failed of 520 on b7139e26, from 6,200,000, or of 300 on 6e571664, from 6,300,000. Half of them read sockets in turns. That is far short of 10,000.

## What stands in the way

**A death among servers that are sometimes starved.** With latencies of up to 6 ms, and each server starved for 3% of the time, 24 seeds gave a median of 264 ms, and 513, 643 and 971 at worst (b7139e26).
The group then needs both survivors, so their stalls count too. We guessed at a follower that is patient after its own hiccup, and let two others' suspicion overrule that. It changed nothing, since the verdict of lateness already covers that case, and it was not kept.

**Crowded cores delay a verdict.** Where most servers' peaks are over a half, a trace showed it 150 to 250 ms into the fault, where calm servers take 90.
