# A key's spelling, and a saved collation

**Found by** an independent tester (a model). **Open,** and no fix was tried.

- `SELECT g IN (SELECT …) … GROUP BY g, ROLLUP (t.g IN (SELECT …))` lacks the NULLs of its subtotals. `ExpressionBinder` matches keys that have a subquery by their spelling.
- `CREATE TABLE … AS SELECT t COLLATE "C"` drops the collation, since a column cannot have one. It should be refused, as a column with `COLLATE` is.

The tester saw these once each, and they have no test:

- `DISTINCT ON` a subquery that `ORDER BY` repeats gives `42P10`, and `grouping` of an uncorrelated subquery `42803`.
- A computed `'9.9999e2'::numeric(4,1)` gives 999.9 in place of `22003`.
- `lower(convert_from(…))` has the wrong collation.

**Test.** `OpenAnswersTest` has a `@KnownBug` for each of the first two.
