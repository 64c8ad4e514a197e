# Equal parameters, long names and other small differences

**Found by** an independent tester (a model).

| how it showed | cause and fix |
| --- | --- |
| `ROLLUP (a + $1, a + $2)` had one key when the values were equal. | Expressions are compared after their parameters are bound. In a select with grouping sets, `TwinExpressions` now keeps apart equal ones that were written with other parameters. Review of the other comparisons (plain `GROUP BY`, `DISTINCT`, aggregates, windows and sets) found none where merging changes an answer. |
| `(SELECT max(c) FROM (SELECT sum(x) c … WHERE k = t.k) z)` gave `XX000` on a sample. | DuckDB's `partial_aggregate_pushdown` fails if the inner aggregation has a count that nothing uses, and a sample's plan adds one. Each of DuckDB's optimizers was turned off in turn to find it. It now stays off. |
| A cast to `name` kept more than 63 bytes. | Casts, literals and arrays now cut it at a whole character, as the lexer does. |
| `1e23::float8` was sent as `1e+23`, not `9.999999999999999e+22`. | Java's shortest digits can lie just between two floats. More digits are now printed there. |
| `'24:00'::time` gave `22008`, and `XX000` if the text was computed. | Java's times of day end before it. It is refused with `0A000`, and the manual says so. |
| A command's portal that was executed again repeated its tag. | It gives `55000`. After a write that becomes `40003`, like any error that cannot take the write back. |

An outer aggregate in `HAVING EXISTS (… WHERE …)` gave the tester `42803`. Three such queries gave `0A000` before these changes, so nothing was done for it.

**Cost.** Not measured. DuckDB no longer aggregates below a join by itself.

**Mended later.** Keys that became equal when constants were folded, as in `ROLLUP (a + (1 + 1), a + 2)`, were one key. A folded operator or function is now part of a key's spelling, as a parameter is (`CornersOfSqlTest`).

**Left.** `COPY` takes LF and CRLF in one input, which PostgreSQL refuses. Released versions take it, and no row is lost, so it stays and the manual says so. PostgreSQL itself confuses some equal parameters in a plan for given values, so the test compares with its generic plan.

**Tests.** `SmallDifferencesTest` and `ProtocolCornersTest.onlyAPortalWithRowsCanBeExecutedAfterItsEnd`.
