# Leads in replication, the tablet's history and recovery

**Found by** independent testers (models), by reading. "By reading" below means that the verdict has no run behind it either.

| lead | verdict |
| --- | --- |
| Old echoes confirm a read after a restore with memory. A failed sync's records count as durable. | Real, and [mended](89-failed-sync-and-old-echoes.md). |
| A bad sector under a mapped block halts a sample server at each start. | Real, and [mended](65-bad-sector-under-a-block.md). |
| A read of log entries across the end of those that were relocated halts the node. | Real: it took neighbours by position, and got a negative length. Mended. `SegmentsTest` |
| A follower that has committed what its restored leader lacks is never replaced. | Real, and [mended](two-histories-share-a-term.md). |
| A misrouted write holds a row as absent. A tablet that has not started counts as sealed. | Real, and mended: [the row](90-row-held-as-absent.md), [the tablet](90-unstarted-tablet-counts-as-sealed.md). |
| A tablet server on an old disk renews a gateway's lease. | Real, and [mended](old-disk-renews-a-lease.md). |
| One bad block on each of a tablet's servers leaves no copy. | Real, and [mended](08-damage-in-every-store.md). |
| A refused write is applied when its request is repeated. | Real, and [mended](49-refused-write-is-applied-when-repeated.md). |
| A sample that is added during a merge of shards lets the new shard take over without the older sample's history. | Real: reads within the retention were then refused. The handover took one floor over all bands, and now takes one for each sample, so it may wait out the retention. `HandoverHistoryTest` |
| A long replay holds the loop past the election timeout, since Netty runs tasks that follow each other for a second. | Likely, by reading. The replay now goes on from a timer. It has no test: virtual time has no such rule, and a real one would assert a speed. |
| A stopping gateway's half-written batch, through `writeAll` or pgjdbc. | The client's own cases are [mended](45-writeall-beside-close.md), and so is [the gateway's](28-half-written-batch-said-not-run.md), whatever the driver. Not run again. |
| Ids are used again after controllers are restored with their memory. | Possible, at about 1 in 10^10 for each id, by reading. Not changed. A group that got a dead one's id would have other marks in its terms, so their logs would not be confused. |
| A cancelled command begins later. | Real, and [mended](02-given-up-command-lands-later.md). |
| A backup fails if its gateway dies. `TRUNCATE` waits for a tablet without a leader. A client with no route, or a sample server with no link, needs the controllers. | As the manual says. Each ends in an error, and none in a loss or a wrong answer. |
| Slow servers, catching up after a pause, and the cost of writes. | Matters of speed, and not looked at. |
| A snapshot that stalled under a faked clock, silent servers among 600, and a server that stayed unhealthy after a rollback. | The first two were seen once on older code, and were not run again. The simulator fails a seed for the third, and those after these changes passed. |
