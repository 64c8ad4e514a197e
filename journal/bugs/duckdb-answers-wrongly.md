# DuckDB answered wrongly, also in writes

**Found by** two independent testers (models), on real processes, and by review.

**How it showed.** A `LIMIT 10` beside `> ALL` of a small subquery was dropped, so a `DELETE` took 5,000 rows. Beside `interval '30 days'`,
`interval '1 month'` became 30 days in 87 stored rows of 100. An outer join on ranges lost 336 rows of 3,000. Four rarer shapes were wrong too.

**Cause.** Faults of DuckDB 2.0.0, most in optimizers that we had no need of. Our comparisons with PostgreSQL used few joins on large tables.

**Fix and cost.** DuckDB 2.0.1, a list of allowed optimizers, and rewrites for what is still wrong. [The design note](../duckdb-allow-list.md) has the numbers.

**Test.** `LargeTablesTest`.
