# A wide generated column ended the sample servers

**Found by** an independent tester (a model), on real processes.

**How it showed.** A generated column of 16,000 characters was added to 60,000 short rows. Each query that read it ended both sample servers with `OutOfMemoryError`.

**Cause.** An older block computed the whole column on the heap. Generated cells were also left out of the weight that bounds a new block, and any number of threads could make full blocks at once.

**Fix.** Generated strings of over 8 MB for a block are computed as they are read. They count in the weights of rows. Blocks of long rows are made in turn, a sixteenth of the heap at a time.

**Cost.** A generated string is computed twice when its row is stored. Backfills of long rows use fewer threads on small heaps. Neither was timed. No format changed.

**Test.** `GeneratedCellsTest` and `SmallHeapTest`.
