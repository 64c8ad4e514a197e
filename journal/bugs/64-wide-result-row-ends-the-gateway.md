# One wide result row ends the gateway

**Found by** an independent tester (a model).

**How it showed.** A `SELECT` or `RETURNING` list that named a value of 900 kB 1,600 times ran the gateway out of memory.

**Cause.** The limit on a result row holds only for rows that DuckDB computes. `Conversation` encodes a row of any size.

**Fix.** Every row of a result or of `COPY TO` is held to the limit before it is encoded, and a large one waits for room in the gateway's [account](../memory-account.md). A row that is being written is refused as soon as it is too large,
so the padding of many `char` columns cannot fill the heap.

**Cost.** Rows over the limit that the gateway used to survive now get `54000`. After `RETURNING` that is `40003`, since the rows are written by then.

**Test.** `CrowdsTest.aRowThatRepeatsALargeValueIsRefused` and `paddingStopsAtTheLimitOfARow`.
