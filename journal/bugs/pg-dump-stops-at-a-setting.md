# `pg_dump` stopped at a setting

**Found by** review.

**How it showed.** It ended with "unrecognized configuration parameter", which says nothing of what to do.

**Cause.** It is not supported. With the setting it would go on to read eleven catalogs that Minitable lacks, such as `pg_cast` and `pg_operator`, so a dump would be a new feature.

**Fix.** The setting gives `0A000`, names `pg_dump`, and points to backups and `export`. It stays a limit, which the manual lists.

**Cost.** None.

**Test.** `PgDumpTest`.
