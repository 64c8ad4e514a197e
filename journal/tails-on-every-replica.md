# Tails that outlive leaders

## The problem

Only a leader had its tablet's [tails](source-tails.md). After a merge or a new leader it scanned again, at a low priority, and every sum under `auto` waited 15 s and was then refused. With 20,000 tablets some scan is nearly always under way.

## Options

| option | verdict |
| --- | --- |
| Store them with the tablet | It would survive a restart of the whole cluster too. It needs a new format, a place in snapshots and merges, and work inside every write's batch. |
| The old leader hands them over | It does nothing for a death. |
| Every replica scans | Three scans of 40 billion rows, and a restarted server that gets its leaders back is still without them for a minute. |
| Any replica answers gateways | A follower's time stands still while its tablet is idle, so its reply would not reach the watermark. |
| **One replica scans, the others copy, and all follow** | Chosen. A copy is at most a few MB, and serves a follower, a moved replica and a restarted server alike. |

A replica begins to queue its changes, and then takes a copy from any later log index. Applying a change twice does no harm as long as all later ones follow, so no two replicas need agree on a moment. A merge is the same operation: a copy of the
tablet's own tail, and a scan of the absorbed keys, which came in one log entry. Leaders tell their followers every 10 s that there is something to copy, and only a gateway's request keeps that going.

A copy from a scan that both halves of a split share has the other half's extremes, and would never hear that they have gone. Its limits are marked loose, so its first use renews them. That was found by reading.

A server now says how many bytes it has yet to scan. A query that could not outwait them at 64 MB/s does not wait at all.

`OutlierBoundsTest` splits, moves, merges and kills a leader, and demands tight bounds without another first scan.

The price is that followers fold changes too, and hold the tails: three times the CPU and the memory, for tables whose bounds someone asks for. That was not measured. For leaders it [was within the noise](source-tails.md#limits-and-tails-at-a-watermark).

## A thousand servers

None of this ran on more than four tablet servers. Two faults were found by arithmetic and by one mock:

- A round was reused for 2 ms a server. At 1,000 servers it was then up to 2 s older than the watermark, and the query waited for the next with its watermark taken. It is now reused for 20 ms at most.
- Piecing the replies of 1,000 servers with 20 tablets each together took 44 to 54 ms of CPU. It takes 0.6 ms when the ranges are those of the last round. Thinning their 16,000 rows takes another 5 ms whenever any has changed. Those are one thread's CPU, in four rounds of 60.

## What stands in the way

**A round still asks every leader.** A gateway with 14 panels a second, all sums under `auto`, may make 14,000 calls a second for each column that they share no round of, and each server then gets 500. One machine of the
test cluster carried 25,000 round trips a second at a p99 of 8 ms. So it should work, at about 30 ms of CPU a panel, and the slowest of 1,000 replies is in the answer's age. A paused server holds a round for a second.

The cure is a tree. Each of about 32 relays would ask 32 servers, and share its round among all gateways. A panel then makes 32 calls, and a server gets about 20 a second however many gateways there are. It has [since been built](tails-through-relays.md).

**The first question about a table is refused until its scan ends,** about a minute at 67 million rows a server, and so is the first after the whole cluster has restarted. Scanning when a sample is created would cure the first, but would
charge every write to a table whose bounds nobody wants.
