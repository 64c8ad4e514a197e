# Rows that PostgreSQL would lock were not guarded

**Found by** an independent tester (a model), on real processes.

**How it showed.** An increment after an idle upsert was lost. Two blocks that used a row as a mutex both claimed one job. Two query strings that each updated a page and replaced its links left both sets, in 97 rounds of 100. Pipelines under `SERIALIZABLE` committed write skew.

**Cause.** The commit checked each key's net change, and a lock that writes nothing has none. A query string was repaired only on the key that had changed.

**Fix.** [Transactions take locks](../transaction-locks.md). Above `READ COMMITTED` a key is locked even if its statement misses. Under `SERIALIZABLE` a read after a write locks its tables. That first left out pipelines, and sessions with a sample, and a tester got write skew from both. The commit asks for those locks one round before its hold, so a gateway that stands still for 3 s just then could still let a skew through.

**Test.** `RivalsAsPostgresTest`, `BlocksTest.aKeyIsLockedEvenIfNothingComesToBeWrittenThere` and `ImplicitTransactionsTest.aLaterStatementReliesOnTheLockOfAnEarlierOne`.
