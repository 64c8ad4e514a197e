# A drain succeeded on a server whose old replica was not in a file yet

**Found by** an independent tester (a model), on real processes.

**How it showed.** A server returned after a force with the only copy of 49,000 acknowledged rows. `drain_node` succeeded at once, and `kept_data` listed the rows only seconds later.

**Cause.** A drain counted members of tablets, and the files in the last heartbeat. Such rows were neither: first in a replica that was given up, then on their way to a file, and then in a file that no heartbeat had listed.

**Fix.** A drain waits until the server reports no former replica, then asks whether it is still writing any out, and then has it look in its folder.

**Cost.** A drain ends only once the former replicas are deleted, as a rule one round of the controllers later.

**Sample servers had the same gap,** found by review and staged in the simulator. A former shard waits for the controllers' verdict, and was set aside after the drain had succeeded. The server now refuses that last look
until each of its stores is acquitted or moved. A damaged store does not count, since a failing disk may never move it and the source has its rows. Draining a sample server takes about 11 s longer, as a shard lingers for 10 s.

**Test.** `LostHistoryTest.aSampleServerIsNotDrainedBeforeItsFormerShardHasBeenJudged`, `ForceLossesTest.aReturnedServerIsNotDrainedBeforeItsRowsAreInAFile`, and `DrainsTest.soDoesOneThatNoHeartbeatHasListedYet`.
