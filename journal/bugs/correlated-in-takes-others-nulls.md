# A correlated IN went by other rows' NULLs

**Found by** an independent tester (a model), and a generated query.

**How it showed.** `NULL NOT IN (SELECT generate_series(1, hi))` dropped its row where the series was empty. So did any correlated `NOT IN` with a division or a cast inside, if the subquery had a NULL for some other outer row.

**Cause.** Where nothing matches, DuckDB decides between false and NULL by counts for each outer row. It uses those of all rows together if the subquery calls a volatile function, such as `error`, or selects another subquery. No choice of optimizers changes that.

**Fix.** Only its "true" is trusted, and a second subquery looks for NULLs (`CountUnknowns`). One that draws, recurses or nests is computed once, as a list.

**Cost.** A correlated `IN` whose NULL matters runs its subquery twice in the engine, and a list is searched for each outer row. Not timed.

**Test.** `SameAsPostgresTest` (the end of `queries.sql`).
