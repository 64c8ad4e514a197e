# Writes to healthy tablets waited behind one to a dead tablet

**Found by** an independent tester (a model).

**How it showed.** If a gateway's first write to a table went to a tablet with no majority, its writes to the others took 29 s. They now take 0.1 s.

**Cause.** A queue that spanned tablets was divided only once it had nothing in flight.

**Fix.** It is divided as soon as a boundary is known, even with a full window. Each part waits only until the earlier writes to its own keys have succeeded or are among those given up.
A write that came too early goes again once the one that it follows has succeeded, and not only after all earlier requests.

**Cost.** None that is known.

**What is left.** If one of those earlier writes fails on a healthy tablet, that tablet's queue waits for the rest of its request, and for those before it.

**Test.** `WriteQueuesTest.aFullWindowForAStuckHalfOfASplitTabletHoldsUpOnlyThatHalf` and `aWriteThatCameTooEarlyWaitsOnlyForTheOneThatItFollows`.
