# A shard's move gave up a good replica for a dead, empty one

**Found by** an independent tester (a model), on real processes. The target of a move was killed during its copy. The shard was left on one good server and the dead one, `drain_node` succeeded, and one more
loss stopped sample reads.

**Cause.** A change was ready when all its replicas that were *up* could take over, so the old ones vouched for a dead newcomer. Splits and merges used the same test.

**Fix.** A move for balance whose newcomer is down is given up. A server that leaves keeps its place until those that stay are up and current. A new shard takes over only with as many
servers up as the old one has.

**Cost.** A drain or a split now waits for a dead newcomer to come back, or to be replaced after `controller.repair_after`.

**Test.** `SampleShardsTest.aServerThatDiesBeforeItHasACopyTakesNoGoodReplicasPlace`. Its first form passed without the fix in two cases of three: the simulator's short `repair_after` had repaired the harm before it looked.
