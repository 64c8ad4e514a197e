# A correlated IN went by other rows' NULLs

**Found by** an independent tester (a model), and a generated query.

**How it showed.** `NULL NOT IN (SELECT generate_series(1, hi))` dropped its row where the series was empty. So did any correlated `NOT IN` with a division or a cast inside, if the subquery had a NULL for some other outer row.

**Cause.** Where nothing matches, DuckDB decides between false and NULL by counts for each outer row. It uses those of all rows together if the subquery calls a volatile function, such as `error`, or selects another subquery. No choice of optimizers changes that.

**Fix.** Only its "true" is trusted, and a second subquery looks for NULLs (`CountUnknowns`). One that draws, recurses or nests is computed once, as a list.

**Several columns.** Review suspected the same of `(a, b) NOT IN (…)`. It gave no wrong answer in 720 queries against PostgreSQL, but 532 of them were refused, since DuckDB has no correlated test of a row.
It is now the best result of the equalities over the subquery's rows, and all 720 agree. A row with `random()` in it is still refused.

**A guarded operand.** The same comparison showed that `CASE WHEN a <> 0 THEN 10 / a IN (…) END` failed with `22012`. `GuardSubqueries` guarded only the subquery, and now guards what is looked for too.

**Cost.** A correlated `IN` whose NULL matters runs its subquery twice in the engine, and a list is searched for each outer row. Not timed.

**Test.** `SameAsPostgresTest` (the end of `queries.sql`).
