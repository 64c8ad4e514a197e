# A backup could verify, and be too deep to restore

**Found by** review.

**How it showed.** In a unit test with a small heap, a chain was written and verified whose restore needed more memory than a task may take.

**Cause.** A restore holds 16 MB of rows beside the files. Neither a verification nor the choice to write a tablet whole counted those.

**Fix.** A verification fails with `53200` unless there is room for a restore. An increment is written whole if its base, its own layer and those rows would not fit.
At first a heap of 32 MB could then restore nothing. A restore now holds as little as 4 MB of rows where there is no more room.

**Cost.** On small heaps, a tablet is written whole some layers sooner.

**Test.** `ChainTest.noChainGrowsDeeperThanItsServersCanRestore` and `aChainThatIsTooDeepForTheHeapIsNotReadButWrittenWhole`.
