# A restored default called another user's function

**Found by** an independent tester (a model).

**How it showed.** A table with `DEFAULT price(1)` was restored alone into a cluster without `price`. Inserts failed until an analyst defined it, and the admin's rows then stored her value.
Review found that she could also define it, or a closer overload, before the restore or during it, even a whole one.

**Cause.** A default is stored as text. A restore did not look at what that calls, and `CREATE FUNCTION` guarded only the defaults that could be bound.

**Fix.**

| the cluster has | the restore |
| --- | --- |
| no such function | brings it, with those that it calls. It refuses one that names a table, or that could take a call in a present default. |
| an admin's, the table's owner's, or that of the saved function's owner | uses it, with a notice if it differs from the backup's |
| anyone else's | fails with `42723` |

While a default cannot be bound, only its table's owner or an admin may define a name that it calls. That covers the tables of a running restore, and defaults whose function 0.4 dropped.

**Rejected.** Refusing whenever a function is missing: one table restores into any cluster. Dropping the default: inserts would store NULL.

**Cost.** A job has no session to bind in, so it goes by names. It may bring, or be refused for, an overload that the default does not use.

**What is left.** As for every default, gateways make these checks, so a `CREATE FUNCTION` that is under way as the tables are staged can escape.

**Test.** `RestoredDefaultsTest`.
