# Corners of arrays, rows and floats

**Found by** independent testers (models).

| how it showed | cause and fix |
| --- | --- |
| `array BETWEEN a AND b`, or any two bounds on an array, gave `XX000`. | DuckDB merges them into a `BETWEEN` that it cannot compute for lists. The comparison is now hidden from it in a lambda. |
| `(a, b) = (SELECT …)` and `SET (a, b) = (SELECT …)` gave `42601`, though they are valid. | They are not supported, and now say so with `0A000` and a hint. |
| The smallest floats had a digit too many, as in `1.4e-45` for `1e-45`. | Java prints two digits at least. One is used if it reads back. |

**Cost.** A join on an inequality of arrays tests every pair (not measured).

**Tests.** The lines for these in `queries.sql` and `refused.sql` of `SameAsPostgresTest`, and `NarrowRefusalsTest.isRefused`.
