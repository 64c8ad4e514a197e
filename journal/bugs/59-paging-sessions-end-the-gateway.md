# Many open cursors end the gateway

**Found by** an independent tester (a model).

**How it showed.** Each session opened a cursor on a listing of 100,000 short rows and fetched 100. A gateway with a heap of 2 GB ran out of memory at the 187th.

**Cause.** By reading and a heap histogram: `Execution` decodes a whole page into objects, 6 to 10 MB for each cursor, which no budget counts. Only results of DuckDB are moved to disk.

**Fix.** Pages are decoded a row at a time. All fetched rows, DuckDB's too, wait in spools that count against the gateway's [account](../memory-account.md), and go to disk when that is short. The rows that are computed
ahead, a run's inputs, the sides of joins and merged distinct values count too. 300 cursors on rows of 900 kB were all answered, on the source and on a sample.

**Cost.** While memory is short, more queries use the disk or DuckDB; not timed.

**Left.** A cursor on a sample, or on a filtered scan, still fetches its whole result before its first row. Of 900 that began at once on a busy machine, 53 got `72000`. A page of the source is decoded whole, the one that is read ahead too. On an overloaded machine, where one
cursor on rows with arrays of 10,000 elements took 6 s, none of 300 had its first ten rows after 80 s; the gateway lived.

**Test.** `CrowdsTest.threeHundredAnalystsPageAtOnce`. Its case on the source passed before too.
