# Full caches stalled the sample servers, and then ended them

**Found by** an independent tester (a model), on real processes.

**How it showed.** Large distinct counts and then joins under changing filters filled three caches. Other users' panels got no answer for 60 to 70 s, and three of four
servers ended with `OutOfMemoryError`.

**Cause.** The caches' limits added up to 76% of the heap, the engine refused queries at 65%, and no cache gave way. Each claimant then slept and collected in turn, inside one
monitor, some with a block's lock too. The sides of waiting queries were counted nowhere.

**Fix.**

- All large caches of a node share a `CacheBudget` of two fifths of the heap, which falls as requests hold more. The largest shrinks first.
- If a collection leaves a claim no room, caches give way before it is refused.
- All who wait share one collection, outside the room's lock. Work under a block's or a cache's lock never waits for memory. A claim under the lock of one kept result or one derived value still may, for a few collections at most.
- The sides of open queries are in the node's account, each once.
- A reference counts as 8 bytes where the JVM does not compress them. Review found that.

| option | why not |
| --- | --- |
| Lower each cache's own limit | A load that uses one cache would lose most of it, and none would give way to a query. |
| Soft references | The collector clears them all at once, and only when the heap is full. |
| One order of eviction across all caches | Their entries' worths have no common unit. Shrinking the largest needs none, and spares small panels. |
| Refuse a claim at once instead of waiting | Garbage alone would send queries to DuckDB. |

Caches of a fixed, small size stay outside the budget: digests, layouts, parsed final queries and generated columns. Plans are deducted from it in full.

**Result.** One run of the tester's load on four cores of its own, with two sample servers of 512 MB under G1: no node ended, no query failed, and 443 checked answers were right.
The longest wait was 3.4 s, and light panels' longest under the joins was 0.3 s. Each server still ran about two full collections a second. ZGC, and full caches on a gateway, were not run.

**Cost.** Milliseconds of CPU for a repeated panel, with eight connections, 15 panels, 200,000 rows and 200 writes a second. The runs alternated on a machine at a load of 100 to 165.

| build | sample servers | gateways |
| --- | --- | --- |
| 0.6.0 | 3.73, 3.28, 3.76 | 5.06, 5.26, 5.96 |
| this, each after one of those | 3.81, 4.52, 4.76 | 5.64, 6.55, 6.94 |
| this, later | 4.00, 3.60 | 6.00, 5.49 |
| its parent commit, each after one of those | 3.71, 3.35 | 6.00, 5.29 |

So it may cost the sample servers about 8%, and gateways up to 4%. Runs of one build differ by more than that, so it needs measuring on a quiet machine.

**Tests.** `CacheBudgetTest`, `HeapRoomTest`, `HeldSidesTest`, `ExpiringCacheTest` and `GroupCacheTest`. The two new cases of `HeapRoomTest` fail with the eviction taken out and the lock put back.
