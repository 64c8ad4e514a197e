# A thousand tablet servers

## The question

A watermark is the minimum over all of a table's tablets, so any server's stall is every analyst's. The simulator has no CPU time, no
garbage collector and no kernel, and one machine fits 40 servers only by starving them.

So: what is the p99 age over 1,000 real tablet servers in three zones, with 20,000 tablets and 2 million scattered mutations a second, and how often
do they really stall? What happens when a machine or a zone is lost, a sample server pauses, tablets split and move, and a rate is added?
The cluster grows in steps, eight servers to a machine of 8 cores, and stops at the first size that breaks.

## The answer: a wide miss

[The manual](../docs/scale.md#a-thousand-tablet-servers) has the figures. The histories of all four runs on 144 and 1,008 servers passed the checker. The machines' speeds vary, with up to half of one's
cores taken by its host, and their traffic is tunnelled. Each server had one core, where the manual says to buy four. The runs took about 290 core-hours.

At 1,008 servers **the Java clients sent their writes through the controllers**, and that is not mended.

1. A client that hears nothing from a server for about a second looks for a relay, and keeps it until the direct link has worked for ten seconds on end.
2. A node relays only to addresses that it calls itself. Of 1,008 servers a tablet server knows a handful, and a controller all. The clients' logs show 55,464 detours, 97% of them through a controller. 21,690 came before any fault.
3. All three controllers' machines were then about 85% busy, the followers' too. In 50 s their loops stalled for over 100 ms 171 times, and the leader changed once with no fault.
4. The median tick was 0.2 s old on the sample servers, and up to 1.6 s once published. Panels took 0.8 s, against 17 ms at 144 servers.

The counts are measured; that the relays caused the load is inferred from them, without a profile. The writers' machines were 86% busy, which may be why links seemed cut. Writes never got over their first backlog.
The mend to try is that controllers relay no rows, and that a client which is itself late judges no link.

It also left 29 needless files of [kept data](../docs/recovery.md#kept-data), from replicas that moved while the controllers were too slow to vouch for them.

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
