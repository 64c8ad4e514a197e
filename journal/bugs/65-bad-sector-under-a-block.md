# One unreadable sector crashed a sample server at every start

**Found by** an independent tester (a model), on btrfs.

**Cause.** The check after a start ran CRC-32C over the mapped file. The JVM dies of a bus error in that intrinsic.

**Fix.** [Checksums are now of copies](37-flipped-bit-in-a-block.md). The JVM turns a fault under a copy into an `InternalError`, which counts as damage, so the store is set aside and
rebuilt. That error comes late, at some later call, so the reader makes one as soon as a checksum fails. A block's trailer is first read from the file, where a bad sector is a plain error.

**Cost.** None beyond that of the other fix.

**Test.** `CheckpointTest.harmToAMappedBlockIsFoundEvenJustAfterASoundRead` cuts a mapped file short, which faults in the same way. Without the fix its JVM died of `SIGBUS`.
