# A key's spelling, and a saved collation

**Found by** an independent tester (a model).

## A key with a subquery

**How it showed.** `SELECT g IN (SELECT …) … GROUP BY g, ROLLUP (t.g IN (SELECT …))` lacked the NULLs of its subtotals.

**Cause.** Each subquery has variables of its own, so `ExpressionBinder` matched such keys by their spelling.

**First fix.** The left side of `IN` was compared as it is bound, and subqueries that were bound alike but spelt differently gave `0A000`.
Comparing bound trees alone is wrong too: PostgreSQL tells apart `1 + 1` and `2`, two parameters, or two aliases, which binding has made equal.
That left `ROLLUP (g IN (SELECT …), t.g IN (SELECT …))` with two keys, `DISTINCT ON` a subquery that `ORDER BY` repeats with `42P10`, and `grouping` of an uncorrelated subquery with `42803`.

**Fix.** Two subqueries are the same if their trees are equal once their variables are renumbered, and binding has dropped the same aliases, parameters and folded operations from both (`LikeSubqueries`).
A key of `GROUP BY`, `ORDER BY` or `DISTINCT ON` is the first item or key that is the same, as in PostgreSQL. The refusal and the special case for `IN` are gone.

**Not chosen.** Comparing syntax trees with resolved columns would tell `1::int` from `1`, and `public.t` from `t`, which PostgreSQL does not.

**A wrong guess.** We took the exception for uncorrelated subqueries for an oversight. But PostgreSQL does keep the value of a repeated `(SELECT 7)` in subtotals, so only `grouping` matches it.

**A last case.** Two `EXISTS` without a `FROM` that differed only in their select lists were one key, so `ROLLUP` gave other rows than PostgreSQL. Binding drops those items, so they now count as spelling. That alone changed nothing: such subqueries have no variable, so their trees were equal before any spelling was compared. A later twin now gets one more empty projection.

**Tests.** `RespeltKeysTest`, which tries 15 pairs of spellings in seven places.

## A saved collation

**How it showed.** After `CREATE TABLE … AS SELECT t COLLATE "C"`, `lower(t)` changed letters beyond ASCII.

**Cause.** A column cannot have a collation, and the statement dropped it.

**First fix.** It gave `0A000`. A text with the collation of a `name`, such as `relname::text`, still lost it, since a refusal would have stopped copies of the catalog.

**Fix.** A column keeps its collation (`Column.collation`), from `CREATE TABLE AS` or its own `COLLATE`. Scans, `excluded` and generated columns read it. It waits for cluster version 6.

**Not chosen.** A collation inside `SqlType` or `ColumnType`. All collations sort alike, and the binder already turns one into the choice of a function. Every comparison of types in the planner, the engines and the keys would have had to ignore it.

**Test.** `schema/saved.sql`.

## The collation of `convert_from`

**How it showed.** `lower(convert_from(b, 'UTF8'))` changed `É`, and PostgreSQL does not.

**Cause.** There the encoding is a `name`, so the literal has the collation `"C"`, and passes it to the result.

**Fix.** The same here. Views and functions now store the cluster version that they were made under, and earlier ones keep the default collation.

**Defaults.** They store no version, so at first all of them kept the default collation, new ones too. They now follow the cluster's version, which changes no stored row. A version for each column would only have kept a wrong answer for older ones.

**Tests.** `schema/saved.sql` and `ReleasedViewsTest`.
