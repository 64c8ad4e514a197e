# A thousand tablet servers

## The question

A watermark is the minimum over all of a table's tablets, so any server's stall is every analyst's. The simulator has no CPU time, no
garbage collector and no kernel, and one machine fits 40 servers only by starving them.

So: what is the p99 age over 1,000 real tablet servers in three zones, with 20,000 tablets and 2 million scattered mutations a second, and how often
do they really stall? What happens when a machine or a zone is lost, a sample server pauses, tablets split and move, and a rate is added?
The cluster grows in steps, eight servers to a machine of 8 cores, and stops at the first size that breaks.

## The first answer: a wide miss

[The second run](#the-second-answer) has both runs' figures. The histories of all four runs on 144 and 1,008 servers passed the checker. The machines' speeds vary, with up to half of one's
cores taken by its host, and their traffic is tunnelled. Each server had one core, where the manual says to buy four. The runs took about 290 core-hours.

At 1,008 servers **the Java clients sent their writes through the controllers**.

1. A client that hears nothing from a server for about a second looks for a relay, and keeps it until the direct link has worked for ten seconds on end.
2. A node relays only to addresses that it calls itself. Of 1,008 servers a tablet server knows a handful, and a controller all. The clients' logs show 55,464 detours, 97% of them through a controller. 21,690 came before any fault.
3. All three controllers' machines were then about 85% busy, the followers' too. In 50 s their loops stalled for over 100 ms 171 times, and the leader changed once with no fault.
4. The median tick was 0.2 s old on the sample servers, and up to 1.6 s once published. Panels took 0.8 s, against 17 ms at 144 servers.

The counts are measured; that the relays caused the load is inferred from them, without a profile. The writers' machines were 86% busy, which may be why links seemed cut. Writes never got over their first backlog.
The mend to try is that controllers relay no rows, and that a client which is itself late judges no link.

It also left 29 needless files of [kept data](../docs/recovery.md#kept-data), from replicas that moved while the controllers were too slow to vouch for them. Such files are deleted once they have, which was not logged.

What held: 1,034 nodes were up 15 s after their start. A table of 20,160 tablets and three samples took 21 s more. The servers took 2 million mutations a second, also while a zone was cut off.

## How often a server stalls

Each node now counts how late a timer of 25 ms fires. These are stalls of a tablet server's loop in an hour, before any fault:

| over | 50 ms | 100 | 250 | 500 |
| --- | --- | --- | --- | --- |
| 144 servers, three runs of about 2 server-hours | 43 to 207 | 5 to 52 | 0 to 8 | 0 to 2 |
| 1,008 servers, 13.9 server-hours | 473 | 72 | 5.5 | 0.4 |
| pauses of the collector in that run | 22 | 0.07 | 0 | 0 |

So the collector is not the cause, and a shortage of CPU probably is. At 1,008 some loop stalls for over 100 ms twenty times a second. That alone would miss the target at this density.

## Three runs at 144 servers

| worst age, ms | first | with careful handovers | with all that follows |
| --- | --- | --- | --- |
| nothing fails: p50; p99 | 160; 2,330 | 140; 1,020 | 97; 860 |
| a lost machine's replicas are rebuilt | 9,306 | 7,340 | 839 |
| a zone is cut off | 9,699 | 978 | 2,490 |
| it returns after 25 s | 19,922 | 21,364 | 4,522 |
| missed panels | 575 | 664 | 0 |

Each had other machines. In the first, the zone took the controllers' leader six seconds after another had restarted. The third had a shorter schedule, no killed controller, and calmer machines, so it overstates the gains.

**Our first guess was mostly wrong.** A leader would hand over to a follower 2,048 entries behind, and then take no write for a second. The balancer asked for 1,300 handovers in ten seconds, so we blamed those.
A successor must now have synced what was committed a few ticks ago, on a server that ticks on time. That ends such waits in a test, and did nothing for the zone's return.
The balancer also sent replicas to a starved machine as soon as it was no longer marked slow. Its patience now starts then.

Threads' CPU times on 24 servers showed the real causes. These are one run each, on the same three machines:

| a zone returns after 25 s | worst age | cores of a surviving machine's 8: the store's and log's workers; the compiler |
| --- | --- | --- |
| as it was | 6,127 | 1.75; 2.2 |
| the same processes, a second time | 1,843 | 1.9; 0.8 |
| a group reads only its own entries | 8,912 | 0.9; 3.0 |
| and `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 3,637 | 0.9; 1.7 |

- **Each group read the whole shared log** to find its own entries, so thirty groups read it thirty times. Mending that saved a core, and no age.
- **The first fault of each kind makes the JVM compile the write path again,** since it had left out the branches that were never taken. The two flags keep those branches. They cost about 4% more CPU in that one run, and scans were not timed, so they are not the default.
- Eight servers on a machine each copied at a whole machine's pace. The last runs gave each an eighth, and one move at a time.

## Before the machines

**The simulator's task of 9 MB** is most likely the reports of lineages. Sampling the stacks of large tasks at 1,000 servers found many of 7 to 8 MB, all applying such reports, while the tables were being made.
Reports were gathered for 250 ms and answered together, so their servers came back together for good. Pauses now vary, and a gathering ends at 256 tablets. The run was not repeated. `CREATE TABLE` is still one task, of 74 MB for 30,000 tablets.

**40 real servers with 20,000 tablets,** on 16 cores and at 1,000 mutations a second, went through a zone's pause of 25 s and a killed controller with no miss, and passed the checker. The worst ages were 4.6 s for the pause, 9.4 s for the return and 4.3 s around the kill. It showed two things:

- Three empty samples were only 72% built after about three minutes. Half of a tablet server's Java time went on looking up the tablets of waiting feeds at each tick, and over a quarter of a sample server's on walking all floors after each chunk. Both are gone, but the run was not repeated.
- A new client's writes waited for up to 24 s, which we put down to its routes. Each request began at a random key, repeated known routes, and left a gap before itself. Clients now go round their unknown keys in order, and name where their knowledge resumes.
  The controllers hand out 51,000 routes a second, so 117 new clients still need 46 s.

## The second question

With relays taken off the controllers, routes shared and catch-ups sliced, what is the p99 age over 1,008 servers under the same load and faults, and what does the controllers' leader spend its time on?
Nothing smaller can tell: the false detours began only when each client had a thousand peers.

## The second answer

No panel was missed and no write failed. The ages still miss their targets. These are those of the worst sample:

| ms | seconds | age p50 | age p99 | write p50; p99 |
| --- | --- | --- | --- | --- |
| nothing fails | 35 | 214 | 2,343 | 1,303; 8,651 |
| a machine is destroyed | 14 | 198 | 975 | 1,516; 13,500 |
| its replicas are rebuilt, a sample server pauses, tablets split and move, and a rate is added | 33 | 254 | 1,024 | 1,745; 16,908 |
| a zone is cut off | 18 | 408 | 1,090 | 1,172; 18,481 |
| it returns | 20 | 430 | 4,227 | 1,344; 13,304 |

| 1,008 servers, one run each | first | second (a3761f88) |
| --- | --- | --- |
| servers on a machine of 8 cores; clients; seconds | 8; 117; 255 | 6; 126; 175 |
| missed panels | 3,147 of 12,750 | 0 of 8,750 |
| writes that failed or had no known outcome | 2.4 million | 0 |
| age p50; p99 while nothing fails, ms | 1,800; 12,500 | 214; 2,343 |
| worst age: a machine is destroyed | 9,700 | 983 |
| a sample server pauses, tablets split and move, a rate is added | 31,300 | 1,032 |
| a zone is cut off, for 25 and 18 s, and returns | 41,900 | 4,391 |
| write p50; p99 while nothing fails | 1,081; 59,500 | 1,303; 8,651 |
| clients' detours; those to a server through a controller | 55,464; 97% | 4,255; none |
| a server's stalls in an hour: over 100 ms; over 250 | 72; 5.5 | 6.7; 0.4 |

The second run gave each server a third more CPU, and each sample server three cores, so it does not show what the code gained by itself. Starting 237 machines took longer than
planned, and the schedule was cut to fit. So the calm phase is 35 s, right after the ramp. Both runs passed the checker. With two trials on 72 servers this took 291 core-hours.

### What changed

**Relays.** Three rules were considered for keeping rows off the controllers.

| option | verdict |
| --- | --- |
| A cap on the bytes that a controller relays | Its pings would still win the race, and the calls would then fail. |
| Only peers that call the target themselves | A follower calls no sample server, so a leader that is cut from those would have no way round. |
| **Every server knows every address, and controllers relay only to each other** | The list has 15 kB. A fingerprint in each heartbeat broke the bound of 200 bytes a server and second, so a node names its list only when asked. |

A client's first 32 peers, the controllers among them, are served by one thread and the others by three more. When one of those three is late, the controllers answer and its peers do not.
That is our reading of the code, and a test shows that it gives a false detour. A ping times out on its peer's thread, so it measures that thread's lateness, and the process now waits ten times as long again. Refusing to judge at all would leave a client that is
always late with no way round a real cut. Any answer also ends the inquiry, where only the ping's did.

If any server can relay, a lost zone would have each client ask strangers to dial 336 dead addresses. So a process runs three searches at a time, and a client first tries the tablet's other replicas.

**Routes.** A page of 1,024 routes is now encoded and deflated once, and serves all clients for up to 3 s. In the simulator 100 clients read 6,000 routes each within 3 s, where the old pace needs 12.
In the real run, new clients' write p99 peaked at 7.6 s and was 1.2 s after 16 s. In the first it never came down.

**A zone's return,** on 72 servers at eight to a machine. Each row had other machines, and the second's were slower.

| after 25 s | worst age | tablet servers' changes of way |
| --- | --- | --- |
| with the new relays and the compiler's two flags | 5,406 | 160 |
| and catch-ups in slices, and a new dial before a detour | 3,932 | 6 |
| the same processes, a second time | 876 | 4 |

The detours came from connections that were waiting to repeat their first packet while a relay's got through. The slices ended the writes of 5 to 12 MB to the returning logs, but **their gain in age is within the noise.**
The first return is still the slow one. A recording of a surviving server shows why: its first TLS handshake since it was warm threw away the compiled read path, and code that had never run did the same to parts of the write path. The compiler then
took 1.6 of the machine's 8 cores, which were 93% busy. The two flags, which are now the default, do not prevent that: they keep untaken branches, and these name classes that were never linked.
Handshakes now run off the loop. That was not measured by itself, and the return at 1,008 servers still gave 4.4 s. Rehearsing a fault at each start is not tried.

### What is left

**The calm p99 is one event.** In both trials and the large run the worst age came 74 to 80 s into the writes. In the trials, threads' CPU times show the stores' first flush at that moment, on all servers at once. At 1,008, one machine's
loops then stalled 27 times for over 100 ms. Such a server is slow and not silent, so no follower takes over, and the controllers take 3 s to call it slow. Later flushes did far less harm in the trial that had one by itself.
We had first guessed at lost packets and paused machines, and a probe on every machine of the first trial found neither. Stopping a machine's eight servers for 700 ms gave ages of only 290 to 473 ms.
A leader that gives up its tablets when its own ticks lag is not tried.

**The median** is about 75 ms when a sample server has applied a tick, and 130 when the slowest shard's is published. A panel then takes 50 to 60.

**The controllers' leader** used 0.9 cores, and no loop of theirs stalled for 100 ms in the calm phase. Its collector's pauses have a median of 32 ms. Of its 1,790 Java samples then:

| | share |
| --- | --- |
| judging the watermark anew at each sample server's report | 27% |
| rounds over the tablets | 14% |
| deciding commands, on their own thread; storing their outcomes | 9%; 6% |
| routes | 6% |
| tablet servers' reports | 4% |

A third of the first went on looking for a band to withdraw, which now stops at once if all are held.

**Writes are slow,** and not traced. The clients' machines were 90% busy and the servers' 66%, and 72 servers at the same rate for each client and server had a p50 of 28 to 44 ms. With a thousand peers nearly every write is a packet of its own,
which the tunnel makes dear. Clients still made 824 detours before any fault, and their machines saw TCP timeouts.

**`CREATE TABLE` is still one task:** 89 MB and 207 ms for 30,000 tablets in the simulator. Watermarks share the log with it, and would wait for all its slices too, so we did not cut it up.

**The simulator's large task was not the lineages,** or not only. A second run stopped at 14 MB. Stacks of large tasks showed the listing of all nodes, at 0.9 MB for each of the gateways that polled together. They now share one, and the run went to its end and kept the promises.
Its largest task under faults allocated 8.35 million bytes, just within the bound. Of 5,700 new seeds, [two failed](bugs/slow-way-round-a-cut-from-all-servers.md).

For comparison, the first release ran 600 servers with 4,800 tablets at this rate, from clients that each wrote one range of keys. It missed no answer, with an age p99 of 354 ms, and 1,147 with faults.
