# More small wrong answers of SQL

**Found by** an independent tester (a model).

| how it showed | cause and fix |
| --- | --- |
| `SELECT DISTINCT ON (host) host, unnest(tags) … ORDER BY host, at` gave one element of each array. | The set was made first. It is now made last, unless it is sorted by, and a sort keeps the order of its elements. |
| `make_timestamptz(…, '+02:00')` stored an instant four hours late. | The offset was read as POSIX reads it. It is now read as in a literal. |
| After `SET TIME ZONE -8`, `AT TIME ZONE current_setting('timezone')` was 16 hours off. | The setting was kept as written. It is now `<-08>+08`, as in PostgreSQL. |
| `real_column = ANY (ARRAY[0.1, 3])` and `r IN (0.1, n)` matched 0.1, so a `DELETE` took a row that PostgreSQL keeps. | All the candidates were made `real`. Only several candidates of `IN` that use no column get one type now. |
| `set_config` ran in a branch of `CASE` that was not taken, under `WHERE false`, and in `EXPLAIN`. | It runs while the statement is bound. It is refused wherever it might not be reached (`Effects`). |
| `SELECT a, a … GROUP BY ROLLUP (1, 2)` had no row with only the second NULL. | The two items were one key. They are now two. |

**Cost.** Not measured. A set below a sort or an ordered aggregate is numbered by one thread. `set_config` beside a user's table, which used to work, is refused.

**Mended later.** `SELECT set_config(…) FROM pg_settings WHERE …` ran whatever its condition was. It is now refused, unless the condition only names the same setting, as tools write it.
It still ran for a name that has no row there, such as `my.x`. The binder now looks for the row, and makes no call without one. `width_bucket` took an array with a NULL bound, and now fails with `22004` (both in `CornersOfSqlTest`).

**Tests.** The lines for these in `orders.sql`, `queries.sql` and `refused.sql` of `SameAsPostgresTest`, and in `defaults.sql` of `SchemaTest`.
