# `random()` was drawn too often or too seldom

**Found by** an independent tester (a model).

**How it showed.** A sorted `INSERT … SELECT id, gen_random_uuid(), gen_random_uuid()` stored one value in both columns.
`floor(random() * 3)::int NOT IN (0, 1, 2)` held for 30% of the rows. A lateral subquery was drawn once for all rows, a common table once for each
row, and `WHERE random() < 0.2` over a join once for each row of one side.

**Cause.** The binder took two calls for one expression. DuckDB expands `IN` into a comparison for each candidate, runs a correlated subquery once for equal outer
values, and moves a condition without columns to one side of a join.

**Fix.** Each call has a number, so no two are equal; only a key of `GROUP BY` still matches what is written the same. The operand of `IN`, `ANY` and
`ALL` is computed once. A correlated subquery with a call uses its outer row's number (`DrawForEachRow`). A condition without columns is computed
above the join (`Draws`). A common table with a call is computed once.

A later tester found that `format('%1$s/%1$s', gen_random_uuid())` drew twice, and that `array_length` of a drawn array could be 0. DuckDB's `nullif` repeats its
argument, and the lambdas of `array_remove`, `array_replace` and `array_positions` drew for each element. All those now get the drawn value as a parameter.

**Cost.** A join under such a condition runs at the gateway, not on the shards (not measured).

**Test.** `SameAsPostgresTest.eachVolatileCallIsDrawnOnceForEachRow`, and `theUsesOfACommonTableAgree`.
