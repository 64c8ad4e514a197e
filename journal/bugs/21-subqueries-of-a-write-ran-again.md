# A write's subqueries ran again, and saw the write

**Found by** an independent tester (a model).

**How it showed.** `UPDATE pages SET score = score + (SELECT max(score) FROM pages)` stored wrong scores while another
session changed an unrelated column. A subquery in `RETURNING` gave the new value and not the old one. `SET batch = (SELECT
gen_random_uuid())` stored three ids for 500 keys.

**Cause.** A write computes its expressions in separate queries: for each batch of keys, for rows that changed meanwhile, and for
`RETURNING`. Each had a timestamp of its own, and ran the subqueries anew.

**Fix.** `Subqueries` pins the keys that they read before the first write, and all the statement's queries use that snapshot
and one watermark. A subquery that does not depend on the row is computed once and replaced by its result. If that fails with
a data error it stays, since no row may need it. A list for `IN` is held only if the snapshot alone would not fix it, as with
`LIMIT` or `random()`. An `UPDATE` or `DELETE` whose subqueries read tables takes its rows from the snapshot too, or a row
could be judged by a subquery from before it existed.

A common table that draws values is computed once too, even inside a subquery that depends on the row.

**Cost.** Such a write takes a pin on each tablet that it reads, until it ends. One by keys is now a scan of those keys, so
past `gateway.max_scan_tablets` tablets of a large table it needs `minitable.allow_large_scans`. A held list counts against
the sessions' shared memory. Not measured. A retry no longer sees others' newer writes in its subqueries, which is
PostgreSQL's behaviour too.

**Mended later.** A subquery of the system tables that depended on the row read them anew for each batch, so one `RETURNING` listed five watermarks. Each such table's rows are now kept
once they have been read (`CornersOfSqlTest.aWriteReadsASystemTableOnce`).

**Test.** `WriteSubqueriesTest`, which compares seeded writes with PostgreSQL beside another writer.
