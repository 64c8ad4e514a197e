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

**Java clients.** The cut-off side cannot stop: client and replicas see the same messages as when the controllers and one server are dead, and must serve then. A lease from tablet servers is renewed by those very replicas.
So only the force can wait, and it does for gateways only because each is a named, lasting member whose stop an operator can declare. A Java client is neither. To list them, the controllers would have to store each before its first write.
Every client that ever crashed would then block every force until it was declared, since a silent one may only be cut off from the controllers. That ends at the operator's word, which the manual asks for already. It was not built.

**Left.** A Java client that is cut off with the old replicas is still served. So is a gateway that was drained but not stopped. Their writes are kept and listed; their reads can be old.

**Test.** `ForceLossesTest`, and `TwoRolesTest`, which replaces a test that demanded the force without the operator's word. `OneHistoryTest.aForceReturnsOnlyOnceEveryGatewayInReachHasHeardAndNamesTheOthers` now loses its gateway after the force is decided, since one that is lost before has it refused. The old scenario stands beside it, with that outcome.
