# A drain waited for ever for a node that had given up its tablet role

**Found by** an independent tester (a model), on real processes.

**How it showed.** A tablet server was restarted with `--roles sample`, and its replicas were repaired elsewhere. `drain_node` then waited until its timeout.

**Cause.** The controllers' leader kept the node's last list of replicas, and waited for a report that they were deleted. No such report comes without the role.

**Fix and cost.** Those replicas count as the ones of a node that is down: they stay on its disk, and hold up no drain.

**Test.** `DrainsTest.theReplicasOfARoleThatItNoLongerHasHoldNothingUp`.
