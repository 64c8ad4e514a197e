# Overload costs the writers, and not the analysts

## The problem

[On 1,008 servers](source-on-machines.md#the-third-answer-8a7d86e7-one-bad-machine-stops-the-watermark) two starved machines saturated their teammates. Those went on taking writes, and the watermark stood still for 36 s.
The chain was inferred from logs.

## On one machine

```sh
MINITABLE_JAVA_OPTIONS=-XX:TieredStopAtLevel=1 TABLET_SERVERS=3 bench/failures --faults STARVED_TEAM \
  --tablets 60 --rows 100000 --scattered --clients 32 --analysts 40 --rate 5000 --phase-seconds 8
```

Three tablet servers have a core each. One then shares its core with six busy loops, and later the two others share theirs with three. At last one of those two is paused, so every majority needs the starved server.
All runs had eight cores of a 32-core virtual machine whose others were overloaded, and whose host took up to 40% of them. **So calm figures differ threefold between runs of one build.**

The old code (91271f74) failed as the large run did. These are its servers' own metrics and their threads' CPU, not a profile:

| a server | mutations a second | deliveries a second | a timer is late by, ms | a tick takes, ms |
| --- | --- | --- | --- | --- |
| with its core | 2,000 to 2,800 | 90 | 6 | 40 |
| with a third of it | 1,800 to 2,900 | **2 to 4** | 190 to 840 | 590 to 1,840 |

**Ticks waited for the loop, and for no queue of ours.** A pass read all that the clients had sent. Under overload that made the next pass longer, until batches were so large that the server kept up. A tick needs about three passes.
No write waited a second inside the server, so the old rule refused none.

With a zone paused, one run had no leader for 50 s. The starved follower's passes took 3 s while it logged nothing, so we take it that it spent them redirecting clients.

## Options

| option | verdict |
| --- | --- |
| Refuse writes while ticks are late | The lead that we began with. A refusal costs a third of a write, by the [profile](reading-in-turns.md), and comes again. Not built. |
| **Give clients a slice of each pass** (`ClientLine`) | Built. It alone covers redirects and questions. It does not see a follower that is behind. |
| **A window of writes in flight, which follows their time** (`WriteWindow`) | Built. It covers a needed follower and a full link, without a new field. |
| A window for each tablet | Their least sizes add up, and each would take the others' load for its base. Not built. |
| Followers log first and apply when they can | It would shorten a needed follower's catching up. But it removes the back pressure, and a follower with a whole log and a minute to apply would win elections. Not built. |
| Leaders wait for their slowest follower | Only this would bound that catching up. One starved server would then slow all of its team's writers. Not built. |
| Teammates on many machines | Not tried. It trades against [copysets](copysets.md). |

The slice and the window were never timed apart on real processes. On virtual time, which has no slice, `OverloadedServerTest` offers a third more than the links carry. The window takes its worst age from 605 to 141 ms, and its goodput from 1,380 to 1,209 of 1,500.

**What time to allow was the hard part.** Fewer writes do not shorten a sync or a long way, so a fixed limit would throttle such clusters to the least window.

| the way's length is taken from | result, with round trips of 80 ms and 3,000 writes a second |
| --- | --- |
| The quickest entry of the last minute | Throttled until the old minimum expires. With near and far followers it would be for good. |
| Round trips to peers that report no delay | 2,511. Under load a distant peer's ticks are always overdue. |
| The quickest round trip to each peer, unless it is 150 ms late | 3,026 |

A sync's time includes its wait for the loop, so a starved server allows itself more than it should. We left that, since it also spares the writers of a server whose host stalls it.

## The first version (3efabbc9)

Cells are the probe's worst age in ms, and after it the writes a second. Each column is one run. The first new one is of a draft, which allowed for distance in another way. All passed the checker.

| | 5,000 offered: old | new | new, with the host taking most | 4,000 offered: old | new |
| --- | --- | --- | --- | --- | --- |
| no fault | 138 | 174 | 647 | 107 | 146 |
| the teammates lack CPU too, second phase | 4,063; 5,014 | 430; 3,510 | 1,466; 2,678 | 9,306; 4,204 | 344; **787** |
| they have it again | 5,603 | 289 | 684 | 2,785 | **1,663** |
| a zone is paused | 13,500 | 3,408 | 3,113 | 3,129 | **5,079** |
| it lasts | 52,953; 0 | 285; 2,841 | 680; 4,508 | 1,106; 4,661 | 725; 5,280 |

The last two runs also had these:

| | old | new |
| --- | --- | --- |
| calm write p50; p99, ms, in two phases | 50; 126 and 12; 39 | 43; 136 and 20; 68 |
| a server's cores in those | 0.63, 0.66 | 0.61, 0.70 |
| one is paused: worst age; slowest write | 1,114; 1,147 | 946; 1,245 |
| one runs 50 ms in 250 | 848; 1,155 | **1,311; 5,571** |

The noise is larger than any calm difference, so **the calm cost is not known.**

One run each of `--faults OVERLOAD`, side by side on four cores each, gave 223 to 253 puts a second under a backlog, and 168 to 265 on the old code. So the least window is 88% of the best, where it was 63%.
The benchmark's own figure was 120%, since it took the capacity from a poor window, and so also offered the new code less. The old run was cut off before its check.

## What it got wrong

A run of 72 servers on twelve machines followed. Two machines of one team lost 62% of their cores, and later the third zone was cut off. With both faults the watermark stood for 12 s, where the old code's stood for 29.
**But with starvation alone the worst age went from 0.5 to 2.9 s,** and the slowest write from 1.3 to 20 s. With the runs above, that showed:

| what happened | why | the mend (0f759263f) |
| --- | --- | --- |
| Starved servers kept their leaders for up to 50 s. | By the metrics, one of their followers was starved too, and deposing takes both. Short passes also hide a backlog. | A leader that is far behind by its own measure hands over to one follower that agrees. A backlog of clients counts as lateness. |
| A starved leader among saturated teammates held the watermark for 1.7 s. | Saturated servers now stay about 40 ms late, where a [late share](elections-that-do-not-pay.md#one-measure) is full. | The same bars apply on a scale four times coarser. |
| A leader refused 4,600 requests a second, and took 130 mutations. | The window made writes wait a second, and each refused one came again. | `ClientHold` leaves requests unread instead. |
| Goodput was a fifth of the old code's. | The old code's long passes had made batches. Now eight single writes of each client and tablet stood in line. | Writes gather behind a request that is 400 ms old. |

One checked run of these, with 2,500 writes a second, shared its cores with a load average of 400, so its times say little. Saturated servers took 2,930 a second with a worst age of 832 ms, and 3,907 with a zone paused, at 518 ms. None refused over 281 requests a second.

In that run a leader handed over as soon as it had been saturated for half a second, and all 60 tablets changed servers every few seconds, even to the starved one. The rule now asks for the coarser scale.

A model that read the change found that `ClientHold` also counted the rows of commits, which it cannot hold. A long `COPY` could thus have held every point read. It now counts only what it can hold.

Gathering behind any one old request was too eager. A request that was stuck held up all the other keys of its tablet, which `LostHistoryTest` caught in the whole suite. Writes now gather only behind two (b1dd9add). No saturated server has been timed with that.

The 72 servers then ran 7e4ea0439, which has these mends, once and on other machines:

| | the old code | the first version | 7e4ea0439 |
| --- | --- | --- | --- |
| worst age while two machines are starved, s | 0.5 | 2.9 | mostly 0.3, once 0.8 and once 1.8 |
| with a zone away too | 29 | 12 | 6 |
| missed panels | 983 | 91 | 0 |

Its calm write p99 was 300 to 1,000 ms, where the old code's was 100. Three of its clients' machines lost three cores to their hosts, so that run does not tell whether the window costs calm writers anything.

## What is open

- **A follower that has fallen behind stops the watermark once it is needed,** until it has caught up. That took 2 to 5 s here after half a minute of starvation, and has no bound.
- Saturated servers are slower than they were, since long passes were efficient. Point reads wait with the writes.
- The steps of commits, scans and sweeps do not wait for a slice. No run had them.
- A server that is starved and leads nothing looks well, and can be given leaders again.
- A way that suddenly becomes 50 ms longer is taken for overload for up to 20 s.
- The simulator ignores the slice and `ClientHold`, so those have met only the faults above. 30 new seeds passed on the first version, from 7,100,000, and 24 on the second, from 7,200,000.
