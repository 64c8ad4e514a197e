# A dead server's late messages make a running replica wait for it

**Found by** the simulator, in seed 54005558 at 16e8ca10.

**How it showed.** One tablet server lost its disk while the controllers were paused. Three tablets then needed a force, since a server that had never stopped
was "restarted, and waits to hear from t1".

**Cause.** A node that cannot reach its arbiters takes a fenced peer back by rejoining, which needs every member. It did so when it had heard from all of them within a second.
Messages that the network had held since before t1's death counted as that.

**Fix.** Each member must have completed a round trip that began in the last two seconds.

**What failed.** Asking whether another node had taken the address mended the seed, but a late message takes the address back, and a dead server may have no successor.

**Left.** A member that dies within those two seconds, or during the rejoin, still blocks. That is the manual's case of a death beside a restart, with no controllers.

**Test.** `OneDeadOneRestartedTest.aDeadNodesLateMessagesMakeNoReplicaWaitForIt`.
