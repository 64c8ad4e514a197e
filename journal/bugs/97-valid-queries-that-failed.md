# Valid queries failed with a data error

**Found by** review of the earlier comparisons with PostgreSQL, whose failures the manual had listed as differences.

| how it showed | cause and fix |
| --- | --- |
| `n > 0 AND x / n = y` divided by zero. | An `=` between columns was left unguarded, so that it could be a join's key. Its sides are now guarded instead. |
| `n = 0 OR (SELECT x / n …) > 0` did too. | The guard did not look into subqueries. |
| A sum of doubles with an infinity failed with `22003` late in a long result. | The query is run again to tell an overflow from an infinity, which is impossible once rows have been sent. DuckDB now computes all the rows of such a query first. |
| A computed text that was not in ISO 8601 failed with `22007` when cast to a time. | The engine now falls back on the parser of literals (`ComputedTimes`). |
| `x = ANY (ARRAY[a, b]) … GROUP BY ARRAY[a, b]` failed with `42803`. | The elements are taken from the key. |
| `count(DISTINCT (SELECT …))` on a sample failed with DuckDB's words about lambdas. | The count of rare values uses no lambda now. |
| A numeric too large for `integer` failed with `22P02`. | It is `22003`. |
| `random() < ANY (ARRAY[(SELECT …)])`, and `(SELECT …) + random() * interval …`, failed with DuckDB's words about a column. | The value that is drawn once is a lambda's parameter, and a lambda takes no subquery. Those are passed in too, with the `CASE` that guards them. |
| An aggregate of only outer columns in a subquery's `WHERE`, `ON` or `FROM`, or inside another aggregate, failed with `42803` or DuckDB's words. | It is valid, and is refused with `0A000`, as it was in the subquery's list. |
| A numeric of over 38 digits failed with DuckDB's words, or with `22P02` in an exact sum of quotients. | It is `22003`, and the error names the limit. |
| An array literal such as `'{1e30,1e-17}'::numeric[]` failed with `22P02`. | No one scale holds its elements, so it is an array of floating numerics now. |

An `UPDATE` that sets a constant which is too long fails though no row matches. PostgreSQL does the same.

**Cost.** An unsorted result with sums of doubles that DuckDB computes is held whole, on disk if need be, before its first row is sent (not measured).

**Left.** A condition can still be tried on rows that only PostgreSQL's plan would have dropped first. Numerics of over 38 digits, and `DISTINCT` quotients
near a boundary, give `22003`, since the engine has no such type. `sum(NULL)` and `max` of booleans get an answer, and `regclass` is sent as `text`. The manual lists these.
It has always stated the limit of 38 digits, so the test that expected a wider product is now `aProductOfMoreThan38DigitsNamesTheLimit`.

**Tests.** The lines of `queries.sql`, `draws.sql`, `refused.sql` and `errors.sql` for these, `CornersOfSqlTest`, and `SameAsPostgresTest.anInfinityLateInALongResultIsNoOverflow`.
