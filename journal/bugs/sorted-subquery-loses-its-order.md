# A sorted correlated subquery lost its order

**Found by** an independent tester (a model).

**How it showed.** `SELECT id, (SELECT json_agg(amt) FROM (SELECT amt FROM o WHERE cust = cu.id ORDER BY amt DESC) q) FROM cu` gave 48 of 50 lists out of
order. So did `LEFT JOIN LATERAL`, and an `UPDATE` stored the wrong element of such a list. `LIMIT 1` of a correlated `VALUES` took another row than the first.

**Cause.** DuckDB turns whatever uses an outer row into a hash join, which keeps no order. `KeepElementOrder` made up for that only for sets such as `unnest`.

**Fix.** `RowOrder` now also numbers the rows of a sort, a `VALUES` list, a correlated `UNION ALL` and a common table that is computed once, and carries the numbers through
limits. Aggregates, `ARRAY(…)`, limits, listings, and windows that count or pick rows sort by them. It is a number and not the sort's keys, so that two
aggregates break ties alike.

**Cost.** Not measured. A listing of a sorted lateral subquery is sorted before its first row is sent. Each use of a sorted common table that is computed once sorts it again.

**Found again** by an independent tester (a model), for rows that use no outer row themselves. `ARRAY(SELECT (SELECT sum(k) FROM u WHERE id = e) FROM generate_series(12, 1, -1) e)` was
scrambled, and stored so. `FROM top, LATERAL (…) LIMIT 3` gave other rows than the first three, and `INSERT … ON CONFLICT DO NOTHING` kept other rows than the first.

**Cause.** Both earlier fixes asked whether the ordered rows were correlated. But DuckDB also joins the outer rows to their subquery, and may swap the sides.

**Fix.** The question is now what lies between the rows and whatever takes them (`RowOrder.needsNumbers`). Any subquery that differs by row, and any lateral join, makes them carry numbers. So does any
other join or subquery above a sort. Review found more places where the order was dropped, and it is now carried there too: recursions, unions of sets or of single rows, windows without partitions, and the
rows that are joined to a lone row. The planner left out a sort by the primary key, since the read has that order. It now does so only if the query has no join, union, subquery or window.

**Cost.** Not measured. Such rows are numbered and sorted before the first is sent. The sort can spill to disk. A read in key order
is sorted again beside a join, union, subquery or window.

**A regression of that fix**, found by review: a limit no longer ended a recursion or a long series under a subquery or `row_number()`, since the sort waited for the last row. `ShortenSources` now puts a limit on the
source itself. Where rows are dropped on the way up, it tries four times as many each time, until enough come through or the source ends. If a trial meets an error in a value, it bisects. That costs two small
queries for each trial, and a few times the work if the limit is never filled. It was not timed. A recursion with no condition gets its order in this way too.

**Mended later.** The rows of a correlated recursion had no numbers, since DuckDB would count them only after it has parted them by outer row, with an unstable sort. Each now draws a number from a counter as it leaves the recursion. A column for the depth lost: it changes what `UNION` takes for a duplicate.
200,000 recursions of ten rows took 3.8 s with the counter and 1.1 s before, in one run each on a busy machine. That [was not enough](filtered-recursion-loses-its-order.md).
A condition with `random()` stopped the trials. If each row draws for itself, they now look for four times the wanted rows and 300 more, after which the real run has too few with a chance below 10⁻⁴⁰.

**Left.** The order that PostgreSQL's planner chooses is not kept: that of groups, of partitions, and of a join that is not lateral. Such a join of series gets no numbers, so that a limit still ends it.
A cursor that has no limit reads its source to the end. Where a trial proves nothing, [the length is guessed](limit-does-not-end-its-source.md).

**Tests.** `EndlessSourcesTest`. `OuterRowsTest` and `CarriedOrderTest` combine sources, steps and consumers by a seed, beside PostgreSQL. `OuterRowsTest`'s test of windows over an uncorrelated sort, and `CarriedOrderTest`'s of an endless join, passed before the fixes too.
