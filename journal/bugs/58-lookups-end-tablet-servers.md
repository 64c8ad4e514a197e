# Many lookups of large rows end tablet servers

**Found by** an independent tester (a model).

**How it showed.** 100 to 150 sessions each looked up 30 rows of 900 kB, on tablet servers with heaps of 512 MB. The leader ran out of memory, the gateways tried the next, and two or three servers were down within seconds.

**Cause.** `ReadService` bounds gets by their number, and each by 32 MiB, but not their total bytes. A get stops counting when its reply is built, not when it is sent.

**Fix.** A reply counts against the node's [account](../memory-account.md) while it is made, and then in the transport until it is sent. Past a quarter of the heap a read gets `53000`, which callers retry. Replies up to
64 KiB have room of their own. First pages of partial queries count too, on sample servers as well. A caller that takes none of its large replies for 20 s is cut off. A gateway asks for no more than it has room for.

**Cost.** Large lookups take more round trips; not timed.

**Test.** `CrowdsTest.manyLookUpLargeRows`, `ReplyMemoryTest` and `UnsentRepliesTest`.
