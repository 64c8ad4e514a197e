# A distinct count was capped below the truth

**Found by** an independent tester (a model), on real processes.

**How it showed.** `count(DISTINCT)` gave 11 for 90, or 1 for 100, at any rate, and both bounds agreed. With `d < '9999-12-31'` it could fail with `22003`.

**Cause.** `DistinctCap` worked out from the filters how many values there can be, by its own list of monotonic functions. It lost the direction through a falling function, trusted time zones, months and intervals, subtracted 64-bit values as doubles, and computed functions on edges that no row has. `RowPath` also gave it conditions and definitions from the padded side of an outer join.

**Fix.** A 100% sample is not capped. Any other ignores a cap that is below the number of values it has. `Edges` takes directions from `ProvenSlopes`, which claims nothing by default and is tried on the engine. An edge becomes unknown where a function might fail on it, or a double might not hold it. `RowPath` keeps only what is true of padded rows too.

**Cost.** Ranges of intervals, of sums with months, and of numbers beyond 10¹⁴ give no cap, so their high bounds are wider.

**Test.** `AwkwardPanelsTest.valuesThatAreAllSampledAreAllCounted`, `FunctionModelTest`, and `SameAsSourceTest` for `DISTINCT_COUNTS`.
