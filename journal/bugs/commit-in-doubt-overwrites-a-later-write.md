# A Java commit in doubt overwrote its client's later write

**Found by** an independent tester (a model). A client with a timeout of 2 s was cut off, its commits ended with `40003`, and it wrote the same rows again.
Then the bytes of its old connection arrived, and 118 of 180 acknowledged writes were overwritten. A write behind ten commits to a silent tablet also failed only after eleven timeouts.

**Cause.** A commit to one tablet takes no lock, and gave up its places in the lines of its keys with its error, while the client was still asking the tablet to abort it.
Whoever was in such a line had no timer, and began its timeout at its turn.

**Fix.** `CommitTurn` keeps the places of a commit in doubt until it is settled. A commit waits for its turn for one timeout at most, and so does any write or list behind a commit.

**Cost.** Writes to those keys wait while the commit's home is silent, and then fail with `53000`, unsent. So do the commits of a burst to one key that do not get their turn in time.
The client stops asking after ten minutes. The commit's deadline of 30 s has then long passed, unless the cluster's clock has stood still all that time.

**Tests.** `CommitFaultsTest.aLateCopyOfACommitInDoubtDoesNotOverwriteItsClientsNextWrite`, which `PlantedCommitBugTest` sees fail, and `whateverIsInLineBehindCommitsFailsAfterOneTimeout`.
