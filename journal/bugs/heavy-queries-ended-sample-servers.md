# Heavy queries ended the sample servers

**Found by** an independent tester (a model), on real processes.

**How it showed.** One query with 300 distinct counts, or a few that grouped by texts of 32 kB, ended sample servers with `OutOfMemoryError` on heaps of 1 GB.

**Cause.** Memory was counted after it was taken: once for a whole block, on each of 16 threads, and without the moment in which an array and its larger copy are both alive. The budgets of queries and caches also add up to more than the heap, and the keys of look-ups and the candidates of top lists had none.

**Fix.** Every array of the engine whose length depends on the data comes from `Heap`, which first asks whether the real heap has room. So it also sees caches, and whatever else nobody counts. A refused query starts again in its turn, and then in DuckDB, and the kept result that it was changing is dropped. Look-ups and top lists ask the same door. Counted values are charged to the budget as they grow, so the door is seldom what stops a query.

**What lost.** Exact charges and releases in each structure: there are about 300 such allocations, and one missed release or cache undoes it. Catching `OutOfMemoryError`: it may strike any thread.

**Cost.** A nearly full heap gets a full collection, for at most a quarter of the time. An array of 2 kB or more costs a few atomic additions; not timed. A top list whose round takes over a 32nd of the heap fetches all its groups. A join by keys gets `53200` on a full gateway.

**Test.** `SmallHeapTest`, `HeapRoomTest`, `OneDoorTest` and `LeadingGroupsTest`. The keys of look-ups have no test of their own. `SameAsDuckDbTest` refuses claims at random, and checks the answers that follow.
