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

Controllers know every node, so they can always relay. We did not let a node relay to any address that a caller names, as that would make a cluster without TLS an open proxy.

## Results

`partial-partition.py` holds back the bytes of a link for 60 s, and gives the longest time without a success. A sample answer counts while it is within the staleness limit.

| cut | 162becc, as reported | with relays |
| --- | --- | --- |
| tablet leader from the controllers | the whole cut | 0.4 s |
| controllers' leader from the sample servers | the whole cut | 0.3 s |
| tablet leader from the gateways (writes) | the whole cut | 1.5 s |
| controllers' leader from everyone | not run again | 2.2 s |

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
