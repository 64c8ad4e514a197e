# A view of a whole row was dropped with a column

**Found by** an independent tester (a model). A comparison with PostgreSQL then found the names.

**How it showed.** `DROP COLUMN … CASCADE` dropped a view of `to_json(t)`, which PostgreSQL keeps. With `FROM t x (p, q)`, `to_json(x)` had the keys `p` and `q`, where PostgreSQL gives the table's.

**Cause.** A whole row was bound as `t.*` is in a select list, which notes a use of each column and goes by the alias.

**Fix.** The whole row of a table or a view has that relation's present columns under any alias, and depends on none of them. That of a join or a subquery is as before.

**Cost.** A view that was made earlier keeps its list of columns until it is defined again. One with such an alias changes its keys.

**Test.** `SchemaTest` (`views.sql`).
