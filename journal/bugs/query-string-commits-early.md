# A query string committed early at a query

**Found by** an independent tester (a model), on real processes.

**How it showed.** It did so at a query of a sample, at any query under `SERIALIZABLE`, at a Flush, and when memory was short. A later error then left half of it. A lone `DELETE` of 4,096 rows was not atomic either.

**Cause.** A count could change until the commit, so sending one had to commit.

**Fix.** Under locks a count is final, and nothing that sends or reads commits. A query that cannot see the string's writes is refused, as in a block. A lone `DELETE` is swept only from a million rows on, or where the tablets have no room for its commit.

**Test.** `ImplicitTransactionsTest.anErrorLeavesNothing`, `aFlushCommitsNothing` and `aLoneDeleteOfManyRowsHasOneTimestamp`.
