# A controller that was forced from its first entries drew a new cluster id

**Found by** the simulator, and shown on real processes by an independent tester (a model). Every other node exited, as its folder was another cluster's.

**Cause.** The first leader drew the id at random, and a log that ended before that command drew another.

**Fix.** The id is the folder's, if it has one, and otherwise the sum of the founders' random ids, which the log has from its start. The nodes then remind the controllers of their tables.

**Cost.** None. **Left.** The id still differs if the folder has none and the cluster was founded by an earlier release, or if the controller crashes between the force and its first command.

**Test.** `RestartedControllersTest.aLogFromBeforeTheClusterHadAnIdIsForcedToTheSameId`.
