# A sample that was dropped and made again stopped the watermark

**Found by** the simulator (seed 14097612 at eb8409f4), and traced and shown on real processes by an independent tester (a model).

**How it showed.** `drop_sample` and then `create_sample` of the same rate, within one commit of a tablet. The sample stayed `backfilling`, or
the whole table's watermark stopped, with every node healthy, until some unrelated DDL.

**Cause.** A leader compares what its tablet captures with the catalog only when the catalog or its leaderships change. The second catalog was
compared while the entry for the first was still in flight, so the two seemed to agree. The entry then lowered the threshold, and nothing looked again.

**Fix.** The leader compares again whenever such an entry has ended, applied or not. A new leader already compares after applying all earlier entries.

**Cost.** None. It no longer repeats the entry at each tick while it waits.

**Test.** `RecreatedSampleTest`.
