# Replaced and forgotten nodes kept a gateway on an old catalog

**Found by** an independent tester (a model), on real processes.

**How it showed.** A gateway was cut off with two tablet servers, and a new node took its name. Two renames succeeded, and the old gateway acknowledged 20 inserts into the
table that used to have the name. In another run one of the two servers had been drained, and was forgotten. The gateway then admitted a dropped user, who deleted a row.

**Cause.** The controllers stopped counting a node once it was replaced, or drained and `gone`. Silence does not show that it has stopped, and the gateway still had its list of servers.
A force made the same mistake.

**What would not do.** Counting such nodes for ever blocks DDL after one gateway and two servers have been replaced, however far apart. Counting only the majorities of tablets
stops the lost writes, but not the old view or the dropped user.

**Fix.** The catalog dismisses the node, which ends its part in leases for every gateway that has that version. The node is counted until that version has spread.
A node whose address was taken is still assumed to have stopped, and so is a silent gateway that the operator drains.

**A fault of the fix,** found by an independent tester (a model). A drained server was dismissed only once it was `gone`. If a node with a gateway died before that, the two looked like a cut-off quorum, and DDL failed until it was back.
A drained server is now dismissed as soon as it is empty, and its own gateway keeps its lease.
The next tester found two gaps in that. A server that was stopped as soon as its drain returned had not heard of its dismissal, so the drain now waits up to 5 s until it has saved it.
And its gateway kept its lease after another node had taken the name. It now loses it when the node is replaced or forgotten.
A third tester found the same of a node that is only a gateway, which is now dismissed too if it is replaced. One that was drained and forgotten before that is taken to have stopped.
A test expected a server that was cut off just after its drain to go on counting. That case now must not block, and has tests that say so. The old assertions stand for one that is cut off first.

**Cost.** A new command of the controllers, and a catalog version for each dismissal. DDL just after a gateway is replaced from another address takes 3 s more.
If a gateway and two servers are all lost before that has spread, DDL waits until the gateway is drained, as `name@address` if it was replaced.

**Test.** `CutOffGatewayTest`, from `oneThatIsReplacedFromAnotherAddressCountsUntilItIsSaidToHaveStopped` to `aServerThatHasBeenForgottenDoesNotMakeUpItsQuorum`.
