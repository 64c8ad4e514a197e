# A table of many shards unseated each leader of the controllers

**Found by** an independent tester (a model), on real processes.

**How it showed.** With 12,000 `shard_splits`, the controllers had a new leader every 5 to 10 s, and sample reads of other tables failed. With 50,000 `tablet_splits` on three servers, other tables became unavailable.

**Cause.** Five times a second, on its loop, the leader compared every shard with every other. Nothing bounded the replicas of a tablet server.

**Fix.** Shards find their counterparts through an index, a healthy shard is passed over, and rounds grow rarer above 4,000 shards. The log names only the shards that change.
A new table is refused if tablet servers would average over 10,000 replicas, and a restore makes at most 1,000 tablets of a table for each server.

On one local cluster, in one run each on a busy machine, 12,000 and 50,000 shards without a sample caused no election and no failed statement, and neither did 10,000 tablets. Without the limit, 25,000 tablets halved
the rate of statements on another table, and 50,000 failed 5 of 6.

**Cost.** With 50,000 shards, a step of a shard's repair is taken every 2.5 s.

**Test.** `ManyShardsTest`.
