# Another session's ALTER TABLE split a query string in two

**Found by** an independent tester (a model), under load.

**How it showed.** A query string moved 10 from one row to another. Another session added or renamed a column between its two statements. The string succeeded without a notice, but at two timestamps, and readers saw a total of 190 for 200. A rival's `TRUNCATE` did the same.

**Cause.** A transaction holds a table's rows under one id and one list of columns. A statement that was bound to others could not join them, so the transaction committed early.

**Fix.** Later statements are bound to the columns that the transaction began with. They count as made before the alteration, as a single statement does that overlaps one, and as in PostgreSQL, where the alteration would wait. The rows of a table that was truncated move to the new one before the next statement, as they did at the commit.

**Rejected.** Failing with `40001`, as a block does: a query string never gives that. Moving the held rows to the new columns: the statements that the commit may run again are bound to the old ones.

**A second case.** A `COPY` still took the newest columns, and so committed earlier writes to its table first. It now keeps those of the held rows (7e4ea0439).

**Test.** `ImplicitTransactionsTest.aRivalsChangeToTheTableDoesNotSplitIt`.
