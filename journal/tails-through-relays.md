# Tails through relays

## The problem

A bound of a sum needs its column's [tail](source-tails.md) as of the watermark, and each gateway asked every leader for it. At 1,000 servers and 14 panels a second that is 14,000 calls a second for a gateway,
and 500 for a server with 36 gateways, for each column. Every panel also waited for the slowest of 1,000. [That was arithmetic](tails-on-every-replica.md#what-stands-in-the-way), and so are the options' costs.

Reading the code showed a second fault. More than 16 gaps were looked up together with all the keys between them. So two servers without a reply, or a first scan, could have each round ask the controllers for 20,000 routes.

## Options

| option | verdict |
| --- | --- |
| One gateway runs a column's rounds for all | It makes 20,000 calls a second by itself. |
| Changes to the tail ride with the segments, and the watermark vouches for them | The floor: no call at all, since a tail of 16,000 rows changes about twice a second. It needs a new state on sample servers, with its own snapshots and histories. Not built. |
| Relays that merge their servers' rows | A gateway would get 32 replies in place of 1,000. But the rule by which a range is taken from its newest reply would be in two places. |
| **Relays that only keep replies** | Chosen. A reply is a fact about a span of time, so a relay can be late or lost and never wrong. |

The first sketch shared a round for 20 ms, and so still waited for the slowest server. But a query needs only replies that reach its watermark, which is some tens of milliseconds behind every leader.
So a relay answers at once from what it has, and renews that in the background. It waits only for a server whose last reply falls short, and for at most 50 ms.

Gateways choose the same relays by hashing addresses, without talking to each other. Below 32 servers they ask directly, since there a watermark is only 15 ms old and a kept reply would often fall short.

## Counted

`TailRelayTest` has 1,000 stand-ins and 36 gateways of 14 panels a second, on virtual time.

| for one column | before, by arithmetic | counted |
| --- | --- | --- |
| a gateway's calls a second | 14,000 | 448 |
| a server's | 500 | at most 45 |
| a round while a relay and another server are paused | 1 s | under 200 ms, without those two |

A relay gets 500 calls a second and makes 1,250. Each column has other relays.

With groups cut to one or two servers, `OutlierBoundsTest` passed through relays on real processes. No cluster of 32 or more has used them yet.

Replies whose ranges have changed are now pieced together by one sort, where it took 50 ms of range sets. That was not timed again.

## What stands in the way

- A gateway still handles 1,000 small replies in each round, about 35 kB each way.
- The calls grow with the columns in use: 25 columns would be 1,000 a second for each server. One call could carry all of a table's, if they shared relays.
- A new leader that led nothing of the table is found only once the old one's reply has lapsed, which takes up to a second if that one is paused.
