# A COPY that met a reload failed on a table that existed

**Found by** an independent tester (a model), on real processes.

**How it showed.** Beside rotations and rebuilds, 47 `COPY`s gave `42P01` in 80 s, and no other kind of write did.

**Cause.** Other statements are bound anew when their table has been replaced. A `COPY` cannot start again once its rows have come.

**Fix.** It keeps its rows, and gives them to the table that has the name now, if that has the same schema, the user may write to it, and nothing was written. The first fix compared only the columns. The next tester swapped in a table with another key, and got scrambled rows, since they are spooled as bytes.

**Test.** `LockWaitsTest.aCopyThatHasWaitedForATruncationGoesToTheEmptiedTable`.

`OverlappingSessionsTest` found a neighbour. A block that had written to a table and then dropped it got `40001` from its next `COPY`, which looked for rivals' changes in a catalog that had the block's own.
