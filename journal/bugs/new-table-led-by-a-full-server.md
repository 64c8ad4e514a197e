# A new table's first writes failed while one server was full

**Found by** an independent tester (a model), on real processes.

**How it showed.** With three tablet servers, of which one was full, an `INSERT` just after `CREATE TABLE` failed with 53100.

**Cause.** The first leaders were spread evenly over all the replicas, and left a full server only at the next round of balancing.

**Fix.** A server that takes no leaders is chosen last. **Cost.** None.

**Test.** `FirstLeadersTest`.
