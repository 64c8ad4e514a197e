# Many open cursors end the gateway

**Open.**

**Found by** an independent tester (a model).

**How it showed.** Each session opened a cursor on a listing of 100,000 short rows and fetched 100. A gateway with a heap of 2 GB ran out of memory at the 187th.

**Cause.** By reading and a heap histogram: `Execution` decodes a whole page into objects, 6 to 10 MB for each cursor, which no budget counts. Only results of DuckDB are moved to disk.

**Fix.** None has been tried. The gateway needs one account of bytes, which counts the rows that a cursor holds.

**Test.** None yet.
