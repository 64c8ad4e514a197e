# A committed DELETE's drain can still take a disk's last room

**Open.** It has no test yet.

**Found by** an independent tester (a model), on real processes, after the mend of full disks. It showed in four runs of five.

**How it shows.** Three tablet servers have small disks. 2,500 sampled rows of 60 kB are deleted in one commit, with 200 MB free. As that is acknowledged, something else takes the disks down to
40 or 60 MB. The drain takes them to between 0 and 37 MB, and stands. Exact reads of the table time out. `DROP TABLE` and `TRUNCATE` give `40003`, with a hint to force the tablet, which is bad advice.
Freeing space from outside mends it, and nothing is lost. Steady disks of 130 to 140 MB dipped to 16 MB, and recovered.

**Cause,** by reading. `StoreKeeper.admitsDrain` lets in a quarter of the reserve as changes, and an eighth unflushed, whatever is free. Once more is buffered than is free, the store never flushes,
so the change log is never cut, and the fence waits behind the drain.

**To try.** Bound both by a share of the free bytes, and let the leader's own entries count.
