# A key's spelling, and a saved collation

**Found by** an independent tester (a model).

## A key with a subquery

**How it showed.** `SELECT g IN (SELECT …) … GROUP BY g, ROLLUP (t.g IN (SELECT …))` lacked the NULLs of its subtotals.

**Cause.** Each subquery has variables of its own, so `ExpressionBinder` matched such keys by their spelling.

**Fix.** The left side of `IN`, `ANY` and `ALL` is now compared as it is bound. If the subqueries themselves are spelt differently but bound alike, and a grouping set leaves the key out, the query gives `0A000`.
Taking them for the key would be wrong too: PostgreSQL tells apart `1 + 1` and `2`, or two parameters, which binding has made equal.

**Cost.** Those last queries were answered rightly, and are refused. Subqueries with a `WITH` that is computed once or recursive are still matched only by spelling.

**Tests.** `dialect/queries.sql` and `dialect/refused.sql`.

## A saved collation

**How it showed.** After `CREATE TABLE … AS SELECT t COLLATE "C"`, `lower(t)` changed letters beyond ASCII.

**Cause.** A column cannot have a collation, and the statement dropped it.

**Fix.** It gives `0A000`, as `CREATE TABLE` does for a column with `COLLATE`. A text that has the collation of a `name`, such as `relname::text`, is still saved with the default one if the statement has no `COLLATE`, since refusing it would stop copies of the catalog.

**Test.** `schema/saved.sql`.

## Other leads

The tester saw these once each, and they have no test:

- `DISTINCT ON` a subquery that `ORDER BY` repeats gives `42P10`, and `grouping` of an uncorrelated subquery `42803`.
- A computed `'9.9999e2'::numeric(4,1)` gives 999.9 in place of `22003`.
- `ROLLUP (g IN (SELECT …), t.g IN (SELECT …))` has two keys, where PostgreSQL has one.
- `lower(convert_from(…))` has the wrong collation.
