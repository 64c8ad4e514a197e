# A controller that was forced from its first entries drew a new cluster id

**Found by** the simulator, and shown on real processes by an independent tester (a model). Every other node exited, as its folder was another cluster's.

**Cause.** The first leader drew the id at random, and a log that ended before that command drew another.

**Fix.** The id is the folder's, if it has one, and otherwise the sum of the founders' random ids, which the log has from its start. The nodes then remind the controllers of their tables.

A crash after the force lost the founders, and an earlier release's id is no sum. So a controller without an id now listens for 5 s, takes the id that the calling nodes agree on or else the sum, and saves it before it is forced.

**Cost.** Those 5 s. **Left.** An earlier release's id is on no disk that the controller can reach if all other nodes are down too. The manual says to keep them running.

**Test.** `RestartedControllersTest.aLogFromBeforeTheClusterHadAnIdIsForcedToTheSameId`, with and without the crash, and `anIdThatAnEarlierReleaseDrewIsTakenFromTheNodes`.
