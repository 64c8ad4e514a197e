# `SuspectQueryTest` raced a hedge

**Found by** CI on a crowded machine: the second sample server ran the query, but not as a suspect.

**Cause,** by reading. A server that is silent for 400 ms has its query sent to the other replica too, unmarked. If that happens before the test's kill, the kill sends nothing more. The test could also kill a server that had only been asked for a kept result.

**What failed.** Marking every such hedge as suspect made the test pass, but was undone. [The design](../lanes.md) makes no suspect of a stall, so that a pause of the collector sends no scans to the slow worker, and `OverloadTest` says so.

**Fix.** The test kills the server that runs the query. If the gateway counts a hedge and there is no suspect, it stages the scene again, at most five times. It passes only on seeing a suspect. The product is unchanged.
