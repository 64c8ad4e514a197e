# After a force, old replicas served a gateway that was cut off with them

**Found by** review, and shown on real processes by an independent tester (a model).

**How it showed.** The gateway acknowledged 50 inserts that the table never got, and missed a newer write in an exact query. `minitable.lost_writes` stayed empty.

**Cause.** Two replicas are a majority, and writes need no controllers. To that side a force looks exactly like a failure of the controllers and of one server, through which it must go on serving. So nothing on that side can stop it.

**Fix.** The force is refused, with `55000`, while a gateway is silent together with most of the tablet's servers. The operator brings it back, or stops and drains it. The check covers the children that the force would give up too.
When an old replica returns, the writes that it has and the table lacks are listed in `minitable.lost_writes`. That is stored until the controllers have it.

**Considered.** A lease from the controllers for tablets or gateways. It would stop all writes whenever the controllers are away.

**Cost.** After the loss of machines that ran gateways too, one `drain_node` for each comes before the force. A listed loss may include writes that were never acknowledged, since a replica cannot know.

**A fault of the fix,** which an independent tester (a model) found. With both roles on each of three machines, the force asked for a drain that was refused, so the tablet could not be forced at all.
Letting such gateways pass brought the first fault back for them. Now `drain_node` on a silent gateway first records that it has stopped, and only then looks at its other roles.
If those cannot move, it fails at once with `55000`, and says that the word counts. Forces and DDL go by that mark, and the node's next heartbeat clears it.

Marking the node as draining lost: on its return it would hold no replicas, and three servers would be too few for a new table. Letting the drain succeed lost too, since an operator would then retire the last copies.
The mark is a new command in the controllers' log.

**Test.** `ForceLossesTest`, and `TwoRolesTest`, which replaces a test that demanded the force without the operator's word. `OneHistoryTest.aForceReturnsOnlyOnceEveryGatewayInReachHasHeardAndNamesTheOthers` now loses its gateway after the force is decided, since one that is lost before has it refused. The old scenario stands beside it, with that outcome.

## Java clients, drained gateways and restored servers

The old replicas still served these three. So did servers that were restored from before a move.

**Fix.** There are three rules.

1. A Java client *attends*: the controllers list it before it has a route, and it calls them each second until it closes. A force is refused while a listed client is silent together with the tablet's majority, until `drain_node('java clients')`.
   When the force is due, each gateway and client has to say that it keeps off the tablet, and off the children that go with it. So one that is cut off as the force commits is harmless.
   One of 0.4 does not attend, so after `finish_upgrade`, or once such a client has opened a table, the next force asks for that word too. An independent tester (a model) found the need for the second hearing and for the upgrade.
2. A drained gateway uses no tablet while it lacks its lease, even for a statement that is running.
3. A tablet server serves only under a `ServingLease`. Without controllers it has to reach most tablet servers, or five with itself, and takes their word on forces. A force returns only once that lease has run out.
   This needs nothing from the client or the operator, so it also covers a word that was wrong, and restored servers.
   For 30 s after a start, a server that hears the controllers also serves no stored tablet until they have checked its leader.
   One that does not hear them asks all other tablet servers instead (`PeerChecks`).

**Why not more.** Take two of three tablet servers and a client, which reach nobody else. They see the same whether the controllers and the third server are dead, or have forced the tablet. They must serve in the first case, so they do in the second.
Only the force can wait then, and it cannot tell a dead client from a cut-off one, so it ends at an operator's word. The same holds for any side that is allowed to serve without controllers.

| option, compared by argument | verdict |
| --- | --- |
| A long lease from the controllers. | Writes would stop in any longer outage, and each force would wait that long. |
| Ask for the operator's word on every silent server. | Sound, but every force would need it, also where no client can be cut off. |
| Take a refused connection as proof that a server has stopped. | A firewall or a proxy gives the same answer. |
| A majority of all servers, however many. | At 1,000 servers that is 500,000 calls for each renewal. |
| Drop a client from the list after a minute of silence. | Built first. One that was only paused could wake beside the old replicas. |
| No lease, now that every force has a promise or a word for each client. | Writes would need only their tablet's majority again. But the word on Java clients is for all at once and easily wrong, and a few restored servers that are cut off would serve. Both lose acknowledged writes, so the lease stays. |
| A quorum of half the servers. | With four that is any tablet's majority, so it would stop nothing. |

**Cost.** With four or more tablet servers, an outage of the controllers stops reads and writes on a server that also cannot reach that quorum. Before, a tablet's own majority was enough.
A force with a silent server takes 6 s more there. Each Java client makes a call a second to the controllers, and two entries in their log. `close` can wait a second for them.
A client that ended without `close` makes the next force ask for the operator's word. A force waits up to 2 s more for gateways.

**Servers that joined after the copies.** An independent tester (a model) found that a restored server asked only those that its disk listed. Now it learns of others in two ways (`KnownServers`), and serves only once it has asked them too.
An answer names all the servers that its sender knows of, if a hash shows that the lists differ. And every server greets the next eight on its list each second, for the case that no older one is left to name it.

| option | verdict |
| --- | --- |
| Only the lists in answers. | Three servers that are all restored after the cluster grew have nobody to name the fourth. |
| Greet only while the controllers are away. | The restored servers may be alone in missing them, as with old addresses in `--join`. |
| Greet always, in a cluster of any size. | Built first. At 40 servers each had up to 29 peers, where `ScaleRunTest` allows 15. So ten or more greet only without controllers. |
| Greet all servers. | A million connections at 1,000 servers. With up to nine, eight are all. |

It costs up to eight small calls a second for each tablet server. A start without controllers serves after 3 s, and a second later for each round in which some server is silent. Neither was timed on a large cluster.

Review feared that these checks could shut out a forced tablet. Its version is 1,000 above those of the tablets that it replaces, so their replicas do not outrank it (`withoutControllersAForcedTabletServesBesideTheOldReplicas`).

**Left, with no fix.** A side with a quorum of servers, which two of three are, still serves a client that the operator has wrongly said to have stopped: see above, and the `@KnownBug` test `suchAClientIsNotServed`.
So do servers from before a move that reach no node which knows of it. They see just what they would see had the tablet never moved, and all others failed. In both cases the writes are listed in `minitable.lost_writes` once the sides meet.

**Greetings.** Review found that restored servers could miss a present one in reach: nobody greeted a drained server, and in a cluster of over nine nobody who heard the controllers greeted at all. The simulator then showed both.
Since 0.7 such a server greets up to eight of its teammates, and every server the last 16 of its next ones that were removed. That costs up to eight small calls a second, and no new peer but those.
Greeting the next eight failed `ScaleRunTest`, with 24 to 28 peers for each of the servers that it printed, and a limit of 15. Greeting the next one still gave 16.

**Left, by reading.** Those that would greet a restored server are away, or have restarted since it was drained, and no listed server is left to name a present one. Greeting every server would close the first, with a connection between every two.
A process that is restored with its memory has a catalog, and so asks only the controllers.

**Test.** `CutOffReplicasTest`, and `ForceLossesTest.aClientThatIsCutOffWithTheOldReplicasIsNotServedAfterAForce`.
