# Cut links, single failures, and blocks without a remedy

## The problem

At 162becc a partial partition stopped answers or writes for as long as it lasted. A tablet's leader that was cut from the controllers had no clock, one that was
cut from the gateways took no writes, and a keeper that was cut from the sample servers raised no watermark. Raft saw nothing wrong in any of them.

## Move the leader, or move the traffic

The design asked for leaders, the keeper and routes to move away from the cut. We compared that with relaying by argument, and built only the relay.

| | move leaders | **relay calls** |
| --- | --- | --- |
| mechanisms | One for each pair of roles, each with its own evidence. A leader does not know that a client cannot reach it, so followers would have to pass complaints on. | One, below all roles. |
| two cuts | Gateway 1 is cut from one replica and gateway 2 from another. Leaders chase each other, and with three such cuts no leader is right. | Each caller has its own way. |
| flapping | Every complaint is an election, and a stall for everyone else. It needs hold-down times, which a second cut then has to wait out. | A change concerns one caller and one peer. |
| cost while cut | None. | A hop, and the relay's CPU. |
| cost otherwise | None. | A map look-up and a future for each call, and a ping about every 0.6 s to a peer that gets only one-way messages. |

Controllers know every node, so at first they always relayed. That [overloaded them](a-thousand-servers.md), and servers now do it. We did not let a node relay to any address that a caller names, as that would make a cluster without TLS an open proxy.

## Results

`partial-partition.py` holds back the bytes of a link for 60 s, and gives the longest time without a success. A sample answer counts while it is within the staleness limit.

| cut | 162becc, as reported | first version | last |
| --- | --- | --- | --- |
| tablet leader from the controllers | the whole cut | 0.4 s | 0.6 s |
| controllers' leader from the sample servers | the whole cut | 0.3 s | 0.3 s |
| tablet leader from the gateways (writes) | the whole cut | 1.5 s | 1.5 s |
| controllers' leader from everyone | not run again | 2.2 s | 2.1 s |

## Detours that nobody needed

The first version passed that script, and then made 7 detours in a healthy cluster while `bench/failures` loaded its table, at a load average of 20 on 8 cores. A detour fails the calls
in flight, so it makes an overload worse.

We guessed that the direct pings were queued behind megabytes of writes, gave them a connection of their own, and tried the direct link twice. The next run still made 6. The better
explanation was that a server stalled for about a second, ran for a moment, and stalled again, and the relay's ping fell in that moment. The direct ping was answered in the same moment, but had
timed out. Now its late answer counts, and the second try is gone. 

The pings' own connection then did harm. In one run of the script, its proxy seems to have let one new connection through a cut by mistake. Pings worked, the calls did not, the detour ended, and
answers were refused for 13.7 s. A router that loses one flow would do the same. So pings are back on the connection that they vouch for, and only skip its refusal of calls when 16 MB are unsent.

## Relays in the simulator

With relays always on, every scripted test that cuts a link would have stopped testing what it was written for, and still passed. So a world has them only if it asks, and three
random seeds in four do.

## One node pauses, dies or is slow

`bench/failures` now strikes the busiest node of each role in all three ways. Slow means stopped for 200 ms in every 250. Fourteen processes and the load shared one virtual machine of
8 cores. At the default 20,000 mutations a second that machine was saturated before any fault, with a write p99 of 250 ms. No panel was missed, but a slow tablet server then gave
writes of 5.1 s and an age of 2.3 s, and a paused one writes of 2.3 s. We did not mend the slow case: its leaders leave after about 4 s, and only if the others are four times faster.

At 8,000 a second, the one miss was writes while a tablet server was paused. The election took under a second, and the rest was the client's.

| the client gives up on a server | write p99 | longest |
| --- | --- | --- |
| A second after each call, or a tenth of that if a redirect sends it back | 1,393 ms | 2,040 ms |
| A second after the first call that has had no answer | 868 ms | 2,023 ms |
| Also a second after the last answer, where it had checked only once a second | 733 ms | 1,147 ms |

Each row is one run, and main moved between them. The tenth of a second alone took the longest write in 60 simulated pauses from 2,019 to 1,335 ms.

A gateway has several channels to the controllers, and each waited a second for a lost leader in its turn: a login and a query took 2 s together, and other reads stalled up to 12 s after the cut.
A channel now skips a controller that its process has found silent. One run of the script, before this and before the pings moved, had no answer for 8.2 s with the controllers' leader cut
from everyone. We had no logs of it, and seven more such cuts took 2.0 to 2.4 s.

## Blocks without a remedy

The simulated operator used to force any tablet without a leader, with `accept_empty`. It now types only the command that the tablet's `detail` gives. Of 800 disasters, 8 then stayed blocked.

| how many | state | now |
| --- | --- | --- |
| 3 | The controller that we forced had lost its state. It had logged a value to force it with, and the force silently did nothing. | It offers none. `cluster status` probes each controller, and names the one with a state and the latest log, or says to restore a backup. |
| 1 | Restored controllers had forgotten the plan of a split, and the child had no leader, so its keys were in no listed tablet. | The directory takes the child's id from its parent's report, so it can be forced. |
| 4 | After a rollback every tablet served, but a tablet server stayed unhealthy. | Not traced, and not mended. We suspect a lone replica of a forgotten split's child. |
