# A bound over `PARTITION BY 1` failed with an internal error

**Found by** an independent tester (a model).

**How it showed.** `minitable_low(sum(sum(bytes)) OVER (PARTITION BY 1))` gave `XX000`.

**Cause.** The bound joins each group to its partition's total. With a constant key, that condition was moved down to the scan, and into a survey that shards could not compute.

**Fix.** Constants are left out of the partition, and a survey takes in only conditions that a shard can compute. It costs nothing.

**Test.** Two cases of `DerivedEstimatesTest.othersKeepTheirBounds`, which failed before.
