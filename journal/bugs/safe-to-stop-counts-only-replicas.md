# `/safe-to-stop` said 200 to a node that was needed

**Found by** an independent tester (a model), and the last two forms by review.

**Cause.** `Copies` counted the replicas in service that called themselves healthy, and an answer reserved nothing.

| it said 200 | fix |
| --- | --- |
| Beside a peer with a full disk | A peer counts only if it is fit: its disk has room, it is not shutting down, and its replica keeps up with its leader. |
| To the only relay round a cut link | A node that relays for another is refused, also if it is only a gateway. |
| To the only controller in other nodes' `--join` | Nodes also call the controllers in their roster, and Java clients those that came with their routes. A controller gets no yes until every node that is up has the roster. |
| To two nodes that asked together | A node with a yes is unfit for 30 s, and a count that relied on it is thrown away. |
| To the last holder of a forgotten table | Any holder is refused, as its drain is, since nobody repairs those replicas. |

The node itself repeats its yes in its heartbeats. So the yes outlasts a change of leader without an entry in the log, and ends with the restart that it was for.
The roster lists only the group's members and the controllers that are up. With all that ever registered, a node would have called controllers that a force had given up.

**Cost.** A program that polls one node's `/safe-to-stop` keeps its peers at 503. A relay is refused even if another node could relay. A gateway's answer takes 2 s, and is 503 without the controllers.
A new leader gives no yes for 5 s, and then one in each round.

**Left.** Until `finish_upgrade('0.5')` no new field may be sent, so a yes reserves nothing, and of the unfit peers only full tablet servers and controllers are known. The controllers do not know who relays for a Java client, nor of a cut link that carries no calls.

**Tests.** `SafeToStopTest`, `LoneControllerTest.itIsNotSafeToStopWhileAGatewayKnowsNoOther` and `OneHistoryTest.itIsNotSafeToStopTheLastReplicaOfAForgottenTable`.
