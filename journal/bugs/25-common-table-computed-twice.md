# A `WITH` query that was used twice was computed twice

**Found by** an independent tester (a model).

**How it showed.** With no writes at all, `WITH s AS (… sum(score) …) SELECT … FROM s WHERE total = (SELECT max(total) FROM s)` gave no row in most
runs. A top ten joined to itself lost rows, and shares of a `LIMIT 100` added up to 97%.

**Cause.** The binder made a copy for each use. Each copy had its own reads, so floats were added in another order, and ties fell otherwise.

**Fix.** The binder marks the uses of a table whose rows can differ between two computations (`CommonUse`). The copies stay apart while they are
estimated, so the refusals and bounds are as before. Then one copy supplies all the uses, as a materialized table of the gateway's final query
(`ShareCommonTables`). Recipes of numerics travel beside their columns. A top list of groups is made repeatable by breaking its ties
(`SettleCommonTables`), and can still be sent to the shards. A table that calls `random()` is no longer refused when it is used twice.

**Not taken.** Running the table as a query of its own would have hidden it from the estimator. Making it a side of a join would have
left out arrays, large tables and correlated ones.

**Cost.** Not measured. A shared table's final query always runs in DuckDB, no outer condition is moved into it, and a join with it runs at the
gateway. Below 100%, a query with probes reads its copies as well as the shared table.

**Mended later.** Below 100%, two uses stayed apart if both asked for bounds, or if one read a dimension whole and the other its sample. Bounds that [any use](checks-of-samples-third-pass.md) asks for are now columns of the table itself
(`SharedBounds`), and a scan that is whole in one copy is whole in all. An expression of such bounds lost the variances of its terms, and an independent tester (a model) found its interval a third wider. The sums of squares and products are now columns too, and the table is shared below its last projection, so the bounds equal those of two copies (`sharingWidensNoBounds`). They are still wider for a computed column under the table's own `ORDER BY`, or beside `random()`. [Needless errors](a-shared-common-table-fails-unneeded.md) were mended too.

**Test.** `SameAsPostgresTest.theUsesOfACommonTableAgree`. `SampledCommonTableTest` has the uses with bounds and with a dimension.
