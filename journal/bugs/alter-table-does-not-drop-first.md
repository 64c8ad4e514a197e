# ALTER TABLE did not run its drops first

**Found by** an independent tester (a model).

**How it showed.** `ADD IF NOT EXISTS b int, DROP b` left no column `b`, where PostgreSQL leaves a new one. `ADD a text, DROP a` failed.

**Cause.** The actions ran as they were written. PostgreSQL first drops, then adds, and then sets.

**Fix.** The parser sorts them in the same way. Whether the `ttl_column` may be dropped is decided at the statement's end, so `RESET (ttl), DROP fetched` still works.

**Cost.** A statement that adds a column and drops it, its default or its `NOT NULL` now fails with `42703`, as in PostgreSQL.

**Tests.** `SchemaTest`, with the table `ordered` in `alter.sql`, and `ExpiryTest`.
