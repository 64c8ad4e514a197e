# Definitions ignored search_path

**Found by** an independent tester (a model).

**How it showed.** `SET search_path = staging; DROP TABLE IF EXISTS docs` dropped `public.docs`. `TRUNCATE`, `ALTER`, `COPY` and the statements about views and functions ignored the path too. Under `public, pg_temp`, an `INSERT` went to the temporary table.

**Cause.** Queries and definitions each had their own way from a name to a table. Only the first read the path, and both put temporary tables first.

**Fix.** Both ask `SearchPath`. A new object goes into the path's first schema that exists, as in PostgreSQL.

Review found the same fault in views: a system table that one named without its schema was looked up on the reader's path, where a user's table could take its place. It is now looked up among the system's schemas alone. A view is refused if that would give another table than its maker saw.

Testers then found three gaps. Names on the path are now folded unless they are quoted, a new default calls only functions on the path, and a block that drops a temporary table sees the lasting one.

**Cost.** Under a path without `public`, `CREATE` gives `3F000`, where it made a table that the session could not read.

**Test.** `SearchPathTest`.
