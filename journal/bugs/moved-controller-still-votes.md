# A controller could not be moved, and `drain_node` said that it had been

**Found by** an independent tester (a model).

**How it showed.** A fourth controller took the third's place in every `--join`, and the third was drained and retired. Three controllers were listed as `up`, but the new one never got
a log, so losing one more stopped all DDL and sample reads.

**Cause.** A voter was replaced only by a new identity at its own address, and a drain did not count a controller's replica.

**Fix.** A voter whose address has left the leader's list gives way once it is draining or gone. Not before, as leaders differ about the list during the restarts. A draining leader hands over.
The drain waits until the node no longer votes, and is refused if no controller is there to take its place. A node with other roles too is still drained of those, with a notice.

**Cost.** None known. [A lone controller](lone-controller-cannot-be-drained.md) needed another fix. Letting three shrink to one was considered, and lost: one mistyped `--join` during a drain would leave the catalog on one disk.

**Test.** `DrainsTest`.
