# A flipped bit in a derived value lasted with no limit

**Found by** review. The manual promises an end within an hour.

**How it showed.** It was not seen on a real machine. Computed columns, look-up tables, indexes of times, codes of strings, and a replica's copy of a join's side
and its index were dropped only when idle. So a panel in use kept them, and its renewals were built from them again.

**Fix.** Each has a [lifetime](../lifetimes.md) that neither use nor growth prolongs (`ExpiringCache`, `LruCache`). An error passes from one layer to the next, so the hour is divided anew:
14 minutes for derived values, 18 and 18 for results in place of 25 and 25, and 10 for a gateway's sides. A sent side and its index have 7 each.
Checksums lost, since they miss a flip while a value is computed. One epoch for a whole server lost, since everything would be computed again at once.

**Cost,** by arithmetic. A result in use is renewed about every 11.5 minutes instead of 15. Derived values in use are computed again about every 12 minutes, by the query that next wants them.
A large side in use is sent to each server again every 7 minutes.

**Tests.** `DerivedColumnsTest.valuesInUseAreComputedAnewOnceInALifetime`, `ExpiringCacheTest` and `CacheBudgetTest.useDoesNotProlongALife`.
