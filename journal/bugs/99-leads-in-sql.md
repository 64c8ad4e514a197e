# Leads in SQL and the protocol

**Found by** independent testers (models), who had no time to follow them, and by review.

## Reproduced and mended

| how it showed | cause and fix | test |
| --- | --- | --- |
| After `ADD COLUMN` with a large default, `UPDATE` and `DELETE … RETURNING` of a large row failed with `54000`. Nothing was written. | The row for `RETURNING` was held to the limit of a stored row, in which defaults take no room. It no longer is, up to 2 MiB. Such rows came whole through a backup and a restore, and into a sample. | `CornersOfSqlTest` |
| `unnest` of a `numeric[]` literal of widely mixed scales failed with `22P02`. | See [valid queries that failed](97-valid-queries-that-failed.md). | `CornersOfSqlTest` |
| A data folder was not empty just after its server had been killed and the folder deleted. | An engine worker outlives its node for a moment, and made its folder with all the parents. The node now makes it, and an engine makes no parents. The race itself was not staged. | `EngineTest.aFolderThatWasDeletedIsNotMadeAgain` |

None changes a format, and none has a cost that was measured.

## Mended before

| lead | where |
| --- | --- |
| A sample read at an older `read_at`, across add, fill, drop and rename. | Tried again on real processes: it fails with `55000`. |
| `LIMIT 1` of an `unnest`; the order of an upsert's `RETURNING`; zones on other JDKs. | [Small wrong answers](48-small-wrong-answers-of-sql.md), [the order of `RETURNING`](upsert-returning-order.md), [time zones](26-two-tables-of-time-zones.md). |
| A late `GRANT`, rename or drop, and a cancelled drain that begins later. | [Commands that are given up](02-given-up-command-lands-later.md), [a late `GRANT`](53-late-grant-undoes-revoke.md). |
| One write's refusal fails the others of its request. | [Shared requests](56-one-write-fails-a-shared-request.md). Not tried again on a full disk. |
| A statement waits for room past its timeout. | [Its own file](statement-waits-for-room-past-its-timeout.md). |

## As the manual says

| lead | verdict |
| --- | --- |
| `upper` folds letters outside ASCII. | The database's locale is `C.UTF-8`, in which PostgreSQL does too. |
| `jsonb_object_agg` fails with `54000` when its input passes 1 MiB, though repeated keys would leave less. | Reproduced. It is the limit on JSON that is read. |
| pandas' `to_sql(if_exists="replace")` leaves no table. | It sends a `DROP TABLE`, which does as it says, and then a `CREATE TABLE` without a key, which is refused. The server cannot know at the first that the second will fail. The manual now says what to use. |
| `import` reads `1.234` as about one, and `NA` as text. | Both are what the file says, and the manual names their options. One decimal comma in the file, or a column of integers, stops the import. Read, not run. |
| A write that timed out lands after a later one through another gateway. | It ended with `40003`, which promises no order but within its session. |
| A client is idle for over ten minutes, or a tablet has over 4,096 client ids. | A retry that may have been forgotten writes nothing and ends with `40003`. Read, not run. |
| Writes and `CALL` have no time limit by default. | PostgreSQL's have none either, and `statement_timeout` sets one. |
| The worker's memory is capped only on Linux. | The manual says so. No other system was at hand to test another way on. |
| Without certificates any local user is an admin; there is no channel binding; `/metrics` has no login. | The manual says so. Failed logins are not slowed, as in PostgreSQL by default. |

## Not followed

The two panels of 18,650 that failed or were stale in old benchmarks, whose errors were not kept. Npgsql and ODBC.
