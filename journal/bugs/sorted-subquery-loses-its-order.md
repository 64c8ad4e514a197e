# A sorted correlated subquery lost its order

**Found by** an independent tester (a model).

**How it showed.** `SELECT id, (SELECT json_agg(amt) FROM (SELECT amt FROM o WHERE cust = cu.id ORDER BY amt DESC) q) FROM cu` gave 48 of 50 lists out of
order. So did `LEFT JOIN LATERAL`, and an `UPDATE` stored the wrong element of such a list. `LIMIT 1` of a correlated `VALUES` took another row than the first.

**Cause.** DuckDB turns whatever uses an outer row into a hash join, which keeps no order. `KeepElementOrder` made up for that only for sets such as `unnest`.

**Fix.** `RowOrder` now also numbers the rows of a sort, a `VALUES` list, a correlated `UNION ALL` and a common table that is computed once, and carries the numbers through
limits. Aggregates, `ARRAY(…)`, limits, listings, and windows that count or pick rows sort by them. It is a number and not the sort's keys, so that two
aggregates break ties alike.

**Cost.** Not measured. A listing of a sorted lateral subquery is sorted before its first row is sent. Each use of a sorted common table that is computed once sorts it again.

**Left.** The order that PostgreSQL happens to give to groups, to the rows above a window with an order of its own, and to the right side of a join that is not lateral is not kept.

**Test.** `OuterRowsTest`, which combines sources, steps and consumers by a seed, beside PostgreSQL. Its test of windows over an uncorrelated sort passed before the fix too.
