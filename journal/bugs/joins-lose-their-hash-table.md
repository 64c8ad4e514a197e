# Joins that 0.6.0 looked up tried all pairs

**Found by** an independent tester (a model), on real processes, after [DuckDB's optimizers were cut down](../duckdb-allow-list.md). No release had it.

**How it showed.** On 150,000 rows, `ON a.k = b.k OR 1 = 0` took 46 s for 1.2, and `NOT (a.k <> b.k)` 32 s. A match of NULLs in `WHERE` was cancelled. The answers were right.

**Cause.** DuckDB's `expression_rewriter` had simplified these. Our own rewrites knew only an identical `=` in every branch, and the match of NULLs only in `ON`.

**Fix.** `ExposeJoinKeys` passes over branches that never hold, takes an equality either way round, and sees through a negation. An inner join's `WHERE` is treated as its `ON` is.
Other spellings may still be slow, such as a match of NULLs in a correlated subquery.

**Test.** `HiddenJoinKeysTest`.
