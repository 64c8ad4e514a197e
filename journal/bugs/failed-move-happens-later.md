# A move that had failed was made later

**Found by** an independent tester (a model), on real processes.

**How it showed.** `move_tablet` to a server that had just died gave `55000`. The server was drained and started again, and became a voter all the same.

**Cause.** The controllers gave the move up without telling the tablet's leader, which kept the wish for as long as it led.

**Fix.** They tell it. In case that is lost, or they have a new leader, a wish that has not been repeated for 3 s adds no node.

**Cost.** A move that has not added its learner yet waits while the controllers are away.

**Test.** `GivenUpPlacementTest.aMoveThatFailedIsNotMadeWhenItsTargetReturns`.
