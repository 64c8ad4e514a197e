# COLLATE "C" was dropped

**Found by** an independent tester (a model).

**How it showed.** `lower(s COLLATE "C")` changed `É`, and `\w` matched it. `SELECT lower(s) AS s … ORDER BY s COLLATE "C"` sorted by the result, where PostgreSQL sorts by the column.

**Cause.** Text always sorts by code point, so the parser threw the clause away. But a collation also says what a letter is, and makes a name an expression.

**Fix.** The binder derives each expression's collation as PostgreSQL does, also through subqueries, unions and users' functions (`Collations`). Under `C`, `POSIX` and `ucs_basic`, cases, `ILIKE` and patterns know only ASCII.
That waits for cluster version 5, so generated columns of earlier releases keep their values.

**Cost.** Patterns with word boundaries take the slow matcher under `C`, and a back reference that ignores case is refused. Not timed.

**Left.** Values of type `name` do not get `C` by themselves, and `pg_c_utf8` has the classes of `C.UTF-8`. Conflicting collations raise no error.

**Tests.** `SameAsPostgresTest` (the end of `queries.sql`) and `GeneratedColumnsTest`.
