# The 1,001st duplicate ended a SQLAlchemy load

**Found by** an independent tester (a model), on real processes.

**How it showed.** SQLAlchemy does not release a savepoint that it has rolled back to, so the block gave `54000`.

**Cause.** A fixed limit of 1,000.

**Fix.** Savepoints count against the gateway's memory, and have no other limit.

**Test.** `BlocksTest.savepointsThatAreNeverReleasedDoNotEndTheBlock`.
