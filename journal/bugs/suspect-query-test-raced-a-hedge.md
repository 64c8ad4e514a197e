# `SuspectQueryTest` raced a hedge

**Found by** CI on a crowded machine: the second sample server ran the query, but not as a suspect.

**Cause.** A server that is silent for 400 ms, or gives no page for 3 s, has its query sent to the other replica too, unmarked. If that happens before the test's kill, the kill sends nothing more.

**What failed.** Marking every such hedge as suspect made the test pass, but was undone. [The design](../lanes.md) makes no suspect of a stall, so that a pause of the collector sends no scans to the slow worker, and `OverloadTest` says so.
Killing the server only once it had fallen back to its worker was worse. That took 7 to 8 s on a busy machine, so the hedge always came first, and CI failed.

**Fix.** The test kills the server as soon as it has the query. If the gateway counts a hedge and there is no suspect, it stages the scene again, at most five times. It passes only on seeing a suspect. The product is unchanged.

**Test.** `SilentReplicasTest.aQueryWhoseReplicaEndsIsSuspectOnTheOther` shows the gateway's part without any race.
