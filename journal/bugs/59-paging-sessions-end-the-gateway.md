# Many open cursors end the gateway

**Found by** an independent tester (a model).

**How it showed.** Each session opened a cursor on a listing of 100,000 short rows and fetched 100. A gateway with a heap of 2 GB ran out of memory at the 187th.

**Cause.** By reading and a heap histogram: `Execution` decodes a whole page into objects, 6 to 10 MB for each cursor, which no budget counts. Only results of DuckDB are moved to disk.

**Fix.** Pages are decoded a row at a time. All fetched rows, DuckDB's too, wait in spools that count against the gateway's [account](../memory-account.md), and go to disk when that is short. The rows that are computed
ahead, a run's inputs, the sides of joins and merged distinct values count too. 300 cursors on rows of 900 kB were all answered, on the source and on a sample.

**Cost.** While memory is short, more queries use the disk or DuckDB; not timed.

**Crowds that waited long.** Two cases were traced, each with 300 cursors that start at once, in single runs on a machine with two to four times as much work as cores.

| rows | what was seen | verdict |
| --- | --- | --- |
| a filtered scan of 100,000 | No claim waited. The tablet's leader worked steadily, and all were answered in 19 to 56 s. | Plain overload: such a cursor fetches a tablet's whole result first. |
| 100 arrays of 10,000 one-letter texts | None was answered in 70 s. The collector took 46 s of that, and 240 claims waited. | A bug. Pages were decoded whole, and an element counted as 17 bytes where it takes about 50. |

Pages of a table with arrays now wait as bytes, and are decoded 32 KiB or one row at a time, by their reader. With the [places for retries](93-worker-is-shared-after-a-shortage.md), all 300 were answered in 43 to 224 s, and the collector took 13 s.
What remains is overload too, since DuckDB is given all the rows of a listing with arrays. Such scans no longer decode ahead on another core; not timed.

**Clients that stop reading.** A few hundred that left large rows unread held all the memory for such rows, so others waited, and got `53000` after a minute. A gateway now closes the connection of one that has taken nothing of a large row for 10 s, but only while others wait
for that memory. That costs a client that pauses so long in such a shortage its session. Spilling its row was considered, but the statement holds the row's values too.
An independent tester (a model) found that this also cut off steady readers of 100 kB a second, since the kernel hides their progress for over a megabyte. The gateway now asks the kernel when it last sent data, which it can only on Linux.

**Left.** A cursor on a sample, or on a filtered scan, still fetches its whole result before its first row. Of 900 that began at once on a busy machine, 53 got `72000`.

**Idle cursors on large rows** kept the rows that they stood on, and once those took a quarter of the heap, others' large rows got `53000`. After each statement such rows now go to the spool's disk (`CursorRows`, `FeedRows`), the current one too, which `FETCH 0` may ask for.
That costs a write of a large row for each `FETCH`; not timed. If the spool is full they stay in memory, as before. Ending those sessions would have ended analysts who only page slowly.

**Test.** `CrowdsTest.threeHundredAnalystsPageAtOnce`, whose case on the source passed before too, and `clientsThatStopReadingLargeRowsGiveWayToThoseThatRead`. `SpoolsTest` has the late decoding, and it and `CrowdsTest` have the idle cursors.
