# A tablet's former servers served an idle client

**How it showed.** A tablet moved to three new servers. Its former three were restored from before those existed, and reached only a Java client. They elected a leader,
answered the client with an overwritten row, and took its write. The client had called the controllers each second throughout the moves.

**Cause.** A client learned of a move only from a redirect, so an idle one kept its routes for good. The restored servers had nobody to ask.

**Options.**

| option | why not |
| --- | --- |
| No restarted server serves on its own word. | Closes it wholly. But two restarts during an outage of the controllers would then stop a tablet, and writes are promised to need no controllers. |
| No move ends until every listed client has heard of it, or is declared stopped. | Closes it wholly. But a killed client stays listed until an operator says so, and would hold up every later repair, which risks far more data. |
| Clients look all their routes up again in turn. | Needs no new message, but takes 15 minutes for 60,000 tablets at a pace that 500 clients can share. |
| **Clients ask each second for the routes that have changed.** | Chosen. The controllers' leader keeps the last 8,192 changes in memory. After a gap a client falls back on the slow look-ups. |

**A wrong first version** passed on a forced tablet's successor without the force. A client could then have retried there a write that was in doubt. `CutOffReplicasTest` showed it, and the news now names the abandoned tablets.

**What is left** is a client that has not reached the controllers since before the moves, or one of 0.5. Take two histories. In one, the controllers die, and the three servers restart. In the other, the client is cut off,
the tablet moves, and the three are restored. The client and the servers see the same in both, and the first must be served. So only the first two options help, and the case is one of
"two disks are rolled back at once", which the guarantees list. Its writes are listed in `minitable.lost_writes`.

**Tests.** `FormerServersTest` fails without the fix. `CutOffReplicasTest` has what is left as a `@KnownBug`. Two of its cases had relied on a client that hears nothing, and now keep the news from it too.
