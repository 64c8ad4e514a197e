# The source on many machines

## The first question

[The last run of 1,008 servers](a-thousand-servers.md) had a write p50 of 1.3 s and an age p99 of 2.3 s. Turns, clients that limit their packets and late leaders have since run only on one machine, which has no network and no uneven hosts.
Before another large run: how many packets does a mutation cost there, and how are the ticks' delays spread? A watermark waits for the slowest of all servers, so a p99 of 250 ms over 1,000 needs all but one tick in 100,000 within about 200 ms.

The smallest cluster for that is a fourteenth of the large one: twelve machines of 8 cores for tablet servers, and four for 144 clients, so that each server hears from each client as seldom as at full size.
It runs with two servers on a machine, which is what the manual says to buy, and with six, which is what 1,008 servers would need within the 2,048 cores that we can have.

## The first answer (d74b7a4f): it does not predict the target

Each server took 2,000 scattered mutations and 200 point reads a second, with TLS, and led 20 tablets. 300 analysts read three shards. No fault was injected, but the hosts took 0.6 to 1.2 of a machine's 8 cores on average, and up to 3.5 of one.
**Each row is one run,** on the same machines, of 70 to 100 s after a ramp. The builds counted `minitable_lag_seconds` in buckets. All three histories passed `check` for the two smaller samples.

| ms | age p50; p99 | write p50; p99; worst | ticks that took over 50; 100; 170; 1,000 ms to commit | tablets' elections a second |
| --- | --- | --- | --- | --: |
| 24 servers | 143; 1,196 | 23; 279; 9,634 | 0.83; 0.25; 0.19; 0.12% | not counted |
| 72 servers | 594; 3,719 | 60; 2,310; 33,030 | 13; 1.6; 0.66; 0.35% | 135 |
| the same, with no server ever found late | 186; 1,827 | 44; 224; 3,899 | 11; 0.84; 0.13; 0.007% | 11 |
| then with `controller.balance = off` too | 251; 877 | 52; 1,802; 16,646 | 7.5; 0.98; 0.15; 0.001% | 0.3 |

- **Taking leaders from late servers did harm.** While the rate rose the watermark fell 16 s behind, and 477 panels were missed. We first thought that an election under load is dear. It was a livelock: a verdict stood for 5 to 80 s, and two marked members of a group deposed each other all that time. No benchmark on one machine had two late servers at once.
- **The balancer moved 689 of 1,440 tablets in four minutes,** since one machine was late as the table was placed. But without it the machine that lost 3.5 cores stayed saturated, which is the last row's write p99.
- **Even with both off, 0.15% of ticks are later than 170 ms,** where 1,000 servers may have 0.001%.
- **A mutation costs eight packets:** 2.9 from the clients' machines and 5.2 from the servers'. Clients' machines sent 94,000 to 105,000 a second, and spent 3 of their 8 cores in the kernel and 3.5 in programs, the tunnel among them. The servers' machines spent 2.1 and 3.1, of which the six servers had 4.0 in all, or 335 µs a mutation.
- A cold gateway on four cores failed 48 to 78 of its first logins.

It took 50 core-hours.

## The second answer: the age is near its target, and the writes are not

The same 72 servers, on other and calmer machines, ran a017dcf4 with the mend of the livelock and the balancer's batches. Its history passed `check`.

| ms | age p50; p99; worst | write p50; p99; worst | ticks over 50; 100; 170 ms |
| --- | --- | --- | --- |
| nothing fails | 85; 177; 240 | 26; 260; 5,374 | 0.81; 0.095; 0.010% |
| a machine with six servers is killed | worst 577 | | |
| a zone is cut off for 20 s, and returns | worst 432, and 663 | | |

- The first try at the zone came 25 s after the killed machine, before its replicas were rebuilt. That is two faults for some tablets, and the watermark rightly stood still.
- **The clients' machines were at the network's limit.** Each sent 121,000 packets a second for 36,000 mutations. In the second try two of the four dropped 7,000 and 16,000 packets in 25 s on their way into the tunnel, and the write p50 was 121 ms.
  So this network allows about 30,000 scattered mutations a second from one machine.
- 0.12% of the published watermarks were over 170 ms old. Fourteen times the servers would make that 1.7%, and with half a tick and a panel the age p99 would be about 250 ms.

It took 25 core-hours.

## The third question

That predicts the age's target, narrowly, and a write p99 that depends on the clients' machines. It leaves out the controllers' fan-in, clients with a thousand peers, and stalls that many servers share.
So: what are the ages and the writes on 1,008 servers, through a lost machine and a lost zone? That takes 256 machines, with 65 for the clients so that each sends 31,000 mutations a second.

## The third answer (8a7d86e7): one bad machine stops the watermark

1,008 servers held 20,160 tablets, and 18 sample servers 20 shards. 130 clients wrote 1.97 million mutations a second. **It is one run, and it is worse than that of 0.4.0,** which missed no panel on other machines.

| ms | seconds | age p50; p99 or worst | write p50; p99 |
| --- | --: | --- | --- |
| the end of the ramp | 24 | 502; 3,146 | 66; 1,450 |
| full load, with no fault injected | 44 | **the watermark stood still for 36 s** | about 93; 1,300 |
| full load again, and a machine is killed | 27 | 557; 2,671 | 84; 672 |
| a zone is cut off for 20 s, and returns | 41 | **worst 29,000** | the worst second's p99 16,900 |
| afterwards | 28 | 647; 3,392 | 94; 832 |

2,841 of 10,000 panels were missed, as too stale. None of the 128 clients that reported had a failed write. The median write is a fourteenth of 0.4.0's, and a panel took 53 to 78 ms. The controllers' leader used one core, and its loop never stalled for 100 ms.

**The history could not be checked.** Copying files to 256 machines made the load begin 24 s late, and our script's time limit then cut off three clients before they had written their excerpts. A run should begin by a signal, and not at a time that was chosen before the copy.

**What the logs and metrics show.** The chain of causes is inferred from them, without a profile.

1. The hosts took 1.1 of a machine's 8 cores on average, but 4.6 and 5.2 from two. The small cluster that predicted the target had none over 2.0. The prediction took the slowest of 1,008 for fourteen draws from a calm 72.
2. Teams lie on three machines, one in each zone. So all the leaders of one bad machine went to the same two others, whose cores were about two thirds busy before.
3. Those twelve servers then saturated too. Their loops stalled for over 500 ms up to 25 times in 38 s, and the controllers took them for down and up again. They refused up to 80 requests a second, and yet went on taking up to 2,000 mutations.
4. **Meanwhile they sent 6 to 17 deliveries a second to the samples, where a sound server sent 61,** and their ticks took 2 to 6 s to commit. The watermark waits for them. So an overloaded server still prefers its clients to its ticks.
5. With a zone away, the same team needed the bad machine for every majority.

Over all servers 1.7% of the ticks took over 170 ms, which is 170 times the small cluster's share, and 530 tablets changed leaders each second. One moved replica left a needless file of kept data.

**What to try,** in this order, on one machine with three groups of starved servers that share their tablets:

- A server refuses writes while its own ticks or deliveries are late, so that overload costs its writers and not every analyst.
- A machine's servers have teammates on many machines, so that its leaders spread. That trades against [copysets](copysets.md).
- No leader goes to a server that has no room for it.

Six servers on 8 cores leave no room for a machine that loses half of them. The manual says four cores for each, which these machines could not give 1,008 servers.

It took 371 core-hours.

## The fourth question

Servers now limit their writers by their own lateness, which has run on one machine only. There the clients have few peers, and no packet costs a tunnel's CPU.
Does the watermark go on when machines of a real cluster lose most of their cores, also while a zone is away? The smallest cluster for that is the 72 servers again, with the old and the new code on the same machines, and busy loops on two of them.
Only if that predicts the targets, 1,008 servers run once more.

## The fourth answer: no panel is missed, and no target is predicted

Three clusters of 72 servers took 144,000 mutations a second from 130 or 140 clients. After a calm stretch, a real-time loop took 62% of every core of two machines in two zones, in slices of 2 to 19 ms. Later the third zone was cut off for 20 s, so that those machines were needed.
**Each row is one run,** with 25 to 60 s for each column. All five histories passed `check` for the two smaller samples. [The mends](overloaded-servers.md) have their own page.

| ms: age p50, p99; write p50, p99 | calm | two machines are starved | a zone is away too, and returns | missed, of 9,500 |
| --- | --- | --- | --- | --: |
| first cluster, 91271f74 | 92, 277; 28, 166 | 96, 285; 26, 81 | 12,648, **30,540**; 322, 26,214 | 983 |
| first cluster, the first version (3efabbc9) | 80, 274; 27, 121 | 241, **2,703**; 33, 5,898 | 4,129, 12,321; 89, 31,851 | 91 |
| second cluster, 7e4ea043 | 125, 367; 48, 746 | 235, 983; 61, 1,163 | 1,188, 6,160; 133, 20,972 | none |
| third cluster, 0243ac90 | 225, 959; 48, 1,163 | 295, 1,663; 70, 2,007 | 1,106, 5,866; 185, **23,855** | none |
| third cluster, 91271f74 | 174, 2,523; 43, 893 | 241, 1,950; 54, 1,278 | 1,262, 7,733; 179, 5,407 | none |

- **The old code failed as on 1,008 servers in one run of two, and the mended code in none of two.** That is thin evidence by itself. The runs on one machine show the cause and its end more surely.
- **The hosts decided more than the code did.** In the third cluster they took 4 to 5 of 8 cores from two servers' machines during the new code's calm stretch, and up to 4.8 from another during the old code's. Clients' machines lost as much. So no column there is calm, and the mends' cost without faults is still unknown.
- **With both faults, writers wait far longer than they did,** where the old code got through: 24 s against 5.4 at p99. That is the trade that was meant, but not its size.
- The first version passed on one machine, and made starvation alone ten times worse here. The benchmark on one machine had starved one member of a team, and here two were.

None of this predicts an age p99 of 250 ms or a write p99 of 100, so **1,008 servers did not run again.** Their last run, with its 28% of missed panels, is of the code before the mends.

It took 85 core-hours.
