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

The same 72 servers, on other and calmer machines, ran a017dcf4 with the mend of the livelock and the balancer's batches. Its history was not checked.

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
