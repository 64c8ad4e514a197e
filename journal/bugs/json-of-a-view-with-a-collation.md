# The JSON of a view with a collation

**Found by** an independent tester (a model). **Open,** with no fix tried and no test.

**How it showed.** The whole row of a view that has a `COLLATE "C"` column took the names of an alias list, and inside another view lacked columns that were added since. So did `pg_namespace n (o, k)`.

**Cause,** by reading. `ExpressionBinder.expanded` adds collations to the columns, so its list misses the key of `Relations.wholeRows`.
