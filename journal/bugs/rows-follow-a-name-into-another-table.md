# A pipeline's rows went into another table of the same name

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a rival's `DROP` and `CREATE`, they were stored with NULL in a `NOT NULL` column, or half of them were, or they overwrote another user's rows.

**Cause.** So that a pipeline would never fail, its net changes were moved to whichever table had the name, without binding or checking its statements again.

**Fix.** Rows go to the table that they were bound to, or nowhere. [Transactions take locks](../transaction-locks.md), so the rival waits, for up to 20 s. After that it goes ahead, and the pipeline fails with nothing written.

**Test.** `ImplicitTransactionsTest.rowsDoNotFollowTheirTablesNameIntoAnother` and `aRivalsChangeToTheTableDoesNotSplitIt`.
