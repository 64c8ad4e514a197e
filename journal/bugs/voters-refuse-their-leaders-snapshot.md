# Voters that went back elect a leader of the lost history, and then refuse its snapshot

**Found by** the simulator, in seed 55000023 at 2b2010a3.

**How it showed.** A tablet had moved from t3 to t4. Then every node but t4 was restored to before that, and the old voters committed again.
The tablet was listed as `ready`, but its replicas on t1 and t2 never caught up, and those servers stayed unhealthy. The lost writes were listed.

**Cause.** t3 took t4's members for a fact and removed its replica. An append of the lost history told t1 and t2 that they needed a snapshot, and by all signs they had elected t4, whose log was the more complete.
They take no snapshot from a member of another history. Nor do they give way to it, since it is one voter of three.

**Left.** It is open, and no fix was tried. Either a voter refuses its vote to a member of another history, or it gives way to the leader that it elected. That decides which history stays.

**Test.** `TwoHistoriesTest` stages such an election as a known bug.
