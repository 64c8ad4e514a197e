# A sorted subquery lost its order beside a sample

**Found by** an independent tester (a model).

**How it showed.** `(SELECT name FROM b WHERE lo <= ms LIMIT 1)`, where `b` sorts a small table, took an arbitrary row. Groups by it were wrong at 100%.

**Cause.** `KeepDimensions` made a side of `b`, so the emitter no longer saw the sort.

**Fix.** A part that has an order is not kept. What lies below its sort or set still is.

**Cost.** That sort or set runs at each repeat of the panel. Not timed.

**Test.** `SameAsPostgresTest` (the end of `queries.sql`). Of 300 generated queries on orders, 8 differed before this and the [guards' fix](limit-does-not-end-its-source.md), and none of 1,800 after.
