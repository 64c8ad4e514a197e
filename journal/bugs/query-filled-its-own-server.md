# A query was refused because of its own results

**Found by** `SmallHeapTest`, once, on a crowded machine. A top list on 48 shards of one small server failed with `53000`, "too many open results".

**Cause,** by reading. A server refuses a first page while the pages that it holds fill its room for replies. A slow gateway left it holding those of the query's other shards. The whole attempt then failed, and the next met the same.

**Fix.** A shard that all its replicas refuse waits until the query's open results have been read, and is asked again. With none open, it fails as before.

**Cost.** Such a query learns of a real overload only after its other shards' results have been read.

**Test.** `SilentReplicasTest.aShardThatFindsNoRoomIsAskedAgainOnceTheQuerysOtherResultsAreRead`, which failed without the fix.
