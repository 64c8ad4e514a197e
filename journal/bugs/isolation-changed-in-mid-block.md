# A block's isolation level could change after its first query

**Found by** an independent tester (a model), as a lead, and shown by another.

**How it showed.** `SET TRANSACTION ISOLATION LEVEL` succeeded after a block's first query, so a block that called itself
`REPEATABLE READ` had read at two timestamps. Review found that `RESET ALL`, or a new default, changed the level of an open
block too.

**Cause.** The level was an ordinary setting, which fell back to the session's default each time that it was read.

**Fix.** `BEGIN` copies the modes into the transaction. After a query or a savepoint another level gives `25001`, as in
PostgreSQL.

**Cost.** None known.

**Test.** `RepeatableBlocksTest.theIsolationLevelIsFixedByTheFirstQuery`.
