# A restore beside a verification ended the tablet servers

**Found by** an independent tester (a model), on real processes.

**How it showed.** A chain of eight backups of rows that do not compress was restored while it was being verified. All three tablet servers ran out of their 512 MB.

**Cause.** Eight tasks ran at once, each with one file of every layer, and none was in the memory account.

**Fix.** The index tells what a task will hold, and it waits for that much before it reads. An increment whose base would not fit writes the tablet whole.

**Cost.** Fewer tasks run at once on a small heap. A restore or verification that needs over half of the heap for one tablet gets `53200`.

**Test.** `SmallHeapTest`, and `ChainTest.aChainThatIsTooDeepForTheHeapIsNotReadButWrittenWhole`.
