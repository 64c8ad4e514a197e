# A flipped bit in a sample block was served as fresh

**Found by** an independent tester (a model). One bit of one block file was flipped under a running server, and 180 of 180 sums were wrong for as long as it watched.

**Cause.** A mapped column was trusted for a minute after its check, though the system may read a page from the disk again at any time. The wrong sums then
lived on in kept groups, and a compaction in that minute would have given the value a good checksum.

**Fix.** No reader sees a mapped byte. `CheckedSection` copies whole kilobytes and checks the copies, against checksums that it takes in the one pass that checks the
column's stored one. Each thread keeps its last 32 chunks, so rows that are read one by one cost one check for each chunk. The files are unchanged.

| rejected, on paper | why |
| --- | --- |
| Check the column at each use, or after it | A refresh reads a few rows of many blocks, and would checksum them all. A gap stays between the check and the read. |
| A cache of checked columns in the heap | A change looks up three columns of any block at random. On a shard of 20 million rows those are 400 MB, so the cache would thrash. |
| Lock the pages in memory | It needs a privilege, and a shard may be larger than memory. |

The first attempt read the wrong NULLs: a caller took `Bytes.start()` for 0 whenever there was no array. The comparisons with DuckDB caught it.

**Cost.** Four bytes of heap for each kilobyte of the columns that have been read, and a checksum of all that is read. It was not timed.

**Test.** `CheckpointTest.harmToAMappedBlockIsFoundEvenJustAfterASoundRead`.
