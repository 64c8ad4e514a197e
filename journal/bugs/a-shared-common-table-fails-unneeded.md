# A shared `WITH` query failed though no row needed it

**Found by** an independent tester (a model), who retested the fix that computes a twice-used `WITH` query once.

**How it showed.** A `WITH` query with a `LIMIT` and a division by zero, used twice under a `CASE` that no row takes, fails with `22012`. PostgreSQL answers.

**Cause.** After an error, `DeferFailures` tries each subquery alone, and replaces one that fails by an error that only the rows which reach it raise. A shared table is defined outside all subqueries, so it was computed first.

**Fix.** Each shared table is tried alone too. One that fails has no rows to share, and is put back into its uses.

**Cost.** Only a query that has failed once pays, with one more run of each shared table.

**Test.** `NarrowRefusalsTest.aSharedCommonTableThatNoRowNeedsCannotFail`, which was expected to fail, and `norCanOneThatReadsAnother`.
