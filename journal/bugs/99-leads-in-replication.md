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
