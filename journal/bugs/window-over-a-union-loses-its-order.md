# A window over a union loses the order of its branches

**Found by** `CarriedOrderTest`, on a busy machine.

**How it showed.** `ARRAY(SELECT e + count(*) OVER () FROM (SELECT 4 e UNION ALL SELECT generate_series(9, 5, -1)) q)` had its first element last, in some runs.

**Cause.** The rows of a union got no numbers below a window without keys. DuckDB seems to gather the branches side by side there.

**Fix.** They are numbered, and sorted above the window (`RowOrder.windowed`). The cost of that sort was not measured.

**Tests.** `CarriedOrderTest.rowsKeepTheirOrderBesideSubqueries`, which fails only now and then without the fix.
