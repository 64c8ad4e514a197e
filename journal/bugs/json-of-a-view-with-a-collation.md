# The JSON of a view with a collation

**Found by** an independent tester (a model).

**How it showed.** The whole row of a view that has a `COLLATE "C"` column took the names of an alias list, and inside another view lacked columns that were added since. So did `pg_namespace n (o, k)`.

**Cause.** `ExpressionBinder.expanded` added collations to the columns, so its list missed the key of `Relations.wholeRows`.

**Fix.** Only the `*` of a select list adds them, since only there do the columns become results.

**Test.** The end of `schema/saved.sql`.
