# COLLATE "C" was dropped

**Found by** an independent tester (a model).

**How it showed.** `lower(s COLLATE "C")` changed `É`, and `\w` matched it. `SELECT lower(s) AS s … ORDER BY s COLLATE "C"` sorted by the result, where PostgreSQL sorts by the column.

**Cause.** Text always sorts by code point, so the parser threw the clause away. But a collation also says what a letter is, and makes a name an expression.

**Fix.** The binder derives each expression's collation as PostgreSQL does, also through subqueries, unions and users' functions (`Collations`). Under `C`, `POSIX` and `ucs_basic`, cases, `ILIKE` and patterns know only ASCII.
That waits for cluster version 5, so generated columns of earlier releases keep their values.

**Mended later.** A value of type `name` has `C` unless it is made from text that has a collation, and `pg_c_utf8` has classes of its own (`Ctype`). Comparing the first 200,000 characters with PostgreSQL also showed that `initcap` ended a word at a vowel sign or a Roman numeral, and made `ẞ` small.

**Cost.** Patterns with word boundaries take the slow matcher under `C` and `pg_c_utf8`. Not timed.

**Left.** Conflicting collations raise no error. The texts of `information_schema` that are no names lack `C`. The newest characters differ with each library's version of Unicode.

**Tests.** `SameAsPostgresTest` (the end of `queries.sql`) and `GeneratedColumnsTest`.
