# The log of a split's child was trimmed before its state was back

**Found by** an independent tester (a model), on real processes.

**How it showed.** A tablet split, its child took 40,000 rows, and the three servers were killed before their next flush. They were started
with a shorter log, or on nearly full disks. The child stayed `unavailable`, and a force brought it back as it was at the split. Nothing kept the other rows.

**Cause.** After such a crash the child has a log and no state, until its parent has applied the split again. When the shared log was too
long or the disk full, `Trimmer` dropped the committed entries of any replica without state, expecting it to take a snapshot. If all three did so, nobody had one.

**Fix.** A log that still begins at its first index, and has no state, is not trimmed while any replica on the node has yet to apply entries from before the start.
If it is small and the disk has room, its entries are copied to the end of the shared log, so a parent without a majority holds no old file.

**Considered.** Keeping every such log for good. A young replica whose snapshot never comes would then stop the log of its whole node.

**Cost.** A child with over 48 MB of entries, whose parent cannot replay, holds the log until it can. No format changes.

**Test.** `UnflushedChildTest`.
