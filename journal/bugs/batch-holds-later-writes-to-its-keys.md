# A batch that waits for a dead tablet holds other connections' writes

**Found by** an independent tester (a model), on real processes. The fix of [the order of lists](46-later-write-overtakes-a-list.md) caused it.

**How it showed.** One connection sent an upsert to a tablet without a majority and then one to a healthy key, and got `40003` after 3 s. Another connection's upsert of that key took 29 s.
In Java, with a timeout of 2 s, a put behind 15 such lists took 29 s.

**Cause.** A list takes a place in line for all its keys, and a gateway's connections share one client. A cancelled list leaves only when its first write ends, and each deadline starts at its write's turn.

**Fix.** A gateway's lists hold no places. Connections have no order among each other, and each gives its next write only once its list has ended or is cancelled.
In Java, a cancelled write leaves its line at once, with those behind it.

**What was rejected.** Counting each deadline from the call. A put behind a long and healthy list would then fail with `53000`, and so would healthy lists behind one that waits for a dead tablet.
So a Java write still waits for each earlier list with its key, as the manual says. That is the price of the order, without which a later write was lost.

**Cost.** A callback for each write of a list; not timed.

**Tests.** In `WriteQueuesTest`: `theListOfOneSessionOfAGatewayHoldsUpNoOther`, `aCancelledWriteOfAListLetsGoOfItsKeyAtOnce` and `aListThatIsCancelledAsItWaitsForAnotherLetsGoOfItsKeys`.
