# A rollback after a clean stop went unseen

**Found by** an independent tester (a model), on real processes.

**How it showed.** Servers were stopped cleanly after a split, and started from older copies. The parent was `ready`, its force was refused, and the advice for the child was `accept_empty`.

**Cause.** While its store flushed, a stopping server sent one more report, which listed all its replicas as deleted. The controllers dropped them, but went on taking that server for the leader, whose report outranked the restored one's.

**Fix.** A server stops reporting before its groups stop. A deleted replica also ends its server's leadership in the controllers' books.

**Cost.** None.

**Test.** `ForceLossesTest.aRollbackAfterACleanStopIsSeen`.
