# Which DuckDB, and how much of it

**The problem.** Testers found DuckDB 2.0.0 wrong in plain use, writes included (`bugs/duckdb-answers-wrongly.md`). We had been turning off one
optimizer, or hiding one expression, for each fault that we met. That finds faults no faster than users do.

## The build

DuckDB adds a test with each fix. So we took the 920 test files of its relational parts (optimizers, joins, subqueries, common tables, windows,
groups, limits) that were added or changed between its tag 2.0.0 and the end of 2026, and ran them on each build through JDBC. Their `EXPLAIN`s and
their settings of optimizers were skipped.

| build | queries compared | files with a difference | internal errors or crashes |
| --- | --- | --- | --- |
| 1.5.6 | 7,609 | 134 | 19 |
| 2.0.0 | 8,301 | 141 | 31 |
| 2.0.1 | 8,693 | 101 | 13 |
| **2.0.1, with only the allowed optimizers** | 8,753 | **77** | **6** |

The counts are too high by about the same amount in each row: the runner was rough about the text of values, and some files test plans or new
features. A build compares fewer queries where it lacks their syntax, or stops at an error. The last row was run without `common_subexpressions`.

1.5.6 is no better than 2.0.0, so going back would have cost a port for nothing. 2.0.1's driver also keeps the error of a streamed query that fails
early, so such a query is no longer run twice (`duckdb-driver.md`).

**2.0.1 changed a function under us.** `percentile_disc` now snaps `f × n` to a whole number that it all but equals, and took row 56 of 100 for
0.56 where PostgreSQL takes row 57. `SameAsPostgresTest` caught it. Our SQL now asks for a fraction on either side and chooses itself. Stored
generated columns are computed in Java, and nodes send each other trees and never DuckDB's SQL, so neither depends on the build.

## The optimizers

`Optimizers` lists ten of 47, each with its reason, and turns off whatever else the build has. These were tried and left out:

| optimizer | what it gets wrong in 2.0.1 |
| --- | --- |
| `statistics_propagation` | Bounds of NaN, of times of day, of lambdas and of joined aggregates. In 2.0.0 it dropped limits. |
| `expression_rewriter` | Comparisons of `date_trunc`, `ILIKE` beyond ASCII, empty groups in patterns. Its 40 rules cannot be chosen singly. |
| `deliminator` | Four files, among them a scalar subquery of two rows that raises no error. |

`cte_inlining` was left out at first, but without it a limit does not end an endless recursion.

**The cost,** in ms of CPU on one thread and a core of its own, median of three by turns, on a million rows in DuckDB alone:

| query | all optimizers | allowed |
| --- | --- | --- |
| Groups, filters, `LIKE`, `IN`, distinct counts, a top list, a join on ranges | 2 to 318 | the same, within 25% |
| A join with a filter on the small side | 8 | 16 |
| `EXISTS` on equalities | 12 | 29 |
| A correlated `max` | 19 | 32 |
| `CUBE` | 11 | 27 |
| A pattern that is plain text | 28 | 69 |
| The first value by an order, in each group | 60 | 165 |
| The top three of each group, by `row_number` | 14 | 166 |
| A lateral `unnest` (200,000 rows) | 6 | 71 |
| A value in a computed constant array of 500 | 9 | 375 |
| A join whose key is in each branch of an `OR` | 6 | over 10,000 |
| A join on `a = b OR a IS NULL AND b IS NULL` (20,000 rows) | 2 | 577 |

The last two were unusable, so we do those ourselves: `ExposeJoinKeys`, and the planner's `IS NOT DISTINCT FROM`, which is now printed as that.
A written array was already an `IN` list. The others are accepted. Panels that the vector engine runs pay nothing. Whole queries on a cluster were not timed.

## The operators

The settings can only forbid the inequality join together with the merge join, which would make every join on ranges try all pairs. So both stay, and
the generated queries reach them. In 2.0.1 the inequality join is still wrong as a semi-join with a further condition. Only `deliminator` makes those.

## What was still wrong

We read the first difference in each of the remaining files, and in about 400 more of functions and types. Most are of features that we never print. For
the others we wrote shapes of our own (`dialect/engine.sql`) and ran them beside PostgreSQL. These were wrong here too:

| shape | fix |
| --- | --- |
| `unnest` over a correlated total of no rows gave NULL | `KeepEmptyTotals` |
| A filter moved below `EXCEPT`, and told apart the intervals that it matches | An `OFFSET 0` above it |
| Above a join on arrays of floats, one side's `-0` stood for the other's `0` | The key is hidden from the optimizer |
| Two aggregates that differed only in a constant `-0` were merged | `-0` is not printed as a constant |

DuckDB alone also gives repeated empty grouping sets no distinct values, so `SplitGrandTotals` now takes those apart too.
400 generated queries of a second seed gave no wrong answer, but five were refused for a subquery in the `ON` of a lateral join. `FilterLateralSides` now answers those.
Spelling `-0` as `-CAST(0 AS DOUBLE)` failed: 2.0.1 folds a function's arguments while it binds, with every optimizer off.
