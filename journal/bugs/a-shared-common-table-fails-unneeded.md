# A shared `WITH` query fails though no row needs it (open)

**Found by** an independent tester (a model), who retested the fix that computes a twice-used `WITH` query once.

**How it showed.** A `WITH` query with a `LIMIT` and a division by zero, used twice under a `CASE` that no row takes, fails with `22012`. PostgreSQL answers.

**Cause.** Probably that `ShareCommonTables` defines the table outside the conditions that guard its uses.

**Not fixed.** No fix was tried, for lack of time. The sharing stays, since without it answers were wrong, and this is an error.

**Test.** `NarrowRefusalsTest.aSharedCommonTableThatNoRowNeedsCannotFail` is expected to fail.
