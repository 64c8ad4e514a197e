# A deadlock stood for 30 s if its youngest was in its first statement

**Found by** an independent tester (a model), on real processes, in the first version of [the locks](../transaction-locks.md). No release had it.

**How it showed.** Eight clients that updated rows in key order, on three tablets, made 3 to 15 commits in 15 s. With an earlier write in each block, half of them got `40P01`, which PostgreSQL would not give.

**Cause.** There were three. A statement locked its tablets at once, so it held some while it waited for others. The search for a cycle took the transaction's id before the client had made it. And one that gave way took what was left of its own locks for a rival's.

**Fix.** Up to eight tablets are locked in key order. The id is read at each search. A transaction waits for its own earlier attempt to be discarded.

**Test.** `LockWaitsTest.aStatementThatWaitsForOneTabletHasNotLockedTheNext` and `theYoungerGivesWayAndGoesOnIfOnlyItsPresentLocksAreWanted`.
