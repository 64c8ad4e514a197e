# Writes stalled before the disk was full, and a drop freed nothing

**Found by** an independent tester (a model), on real processes.

**How it showed.** On 800 MB disks with a 32 MB reserve, writes and deletes hung at 145 MB free. `DROP TABLE` then filled the disks and freed 1 to 3 MB of 119.

**Cause.** RocksDB merges all of level 0 with all of the next level, or nothing. When that did not fit, the backlog stayed high and every write was held. The drop's own compaction ignored the room, failed, and was never tried again.

**Fix.**

- Where RocksDB's compactions do not fit, `MergeSteps` plans smaller ones: the oldest files of level 0 go to an empty level, and are cut until each piece fits with what it overlaps. A full server merges everything down in that way.
- If no step fits, the server counts as full, and takes deletes.
- No compaction ignores the room, and only small ones use the reserve.
- On a cramped disk a drop first deletes the files that hold nothing else, which takes no room. It is tried until it has worked, and a start looks for rows that no tablet owns.

**Tried.** Steps beside RocksDB's own attempts. After each that does not fit it sleeps a second, and deletes no new file meanwhile, so the steps filled the disk. Its attempts now wait.

**A regression of the fix.** Another tester saw 227 statements refused with "the disk is full" on a busy server with 58 GB free. The store gave one answer both for "no step fits" and for
"no longer behind", and the janitor read it by a health that was 50 ms old. The store now says by itself that it cannot catch up, and only if it is still behind after it has found no step (`ReclaimTest`).

**Considered.** Only counting a store that cannot compact as full. Deletes would then never free anything, and a drop might not free enough to go on.

**Cost.** Steps run one at a time and rewrite rows more often, so a nearly full server takes writes more slowly (not measured).

**Thin deletes.** A few deletes that were spread over more data than fits freed nothing. RocksDB cuts a file only between blocks, and one block holds some hundred deletes. A cut of a small file now sets the family's
block size to that of its pieces, down to one entry. It does so only if each file below then fits, or it would fill the disk with crumbs. The Java binding's builder lacks that option, so it is made by reflection.
A flush that begins during such a cut gets small blocks too. Freeing a few rows all over a table rewrites all of it (not timed).

**Left.** A step needs room for one table file, up to a write buffer, which the reserve is there for.

**Test.** `ReclaimTest`, and `CrampedStoreTest`, whose `aFewDeletesAllOverATableFreeTheirSpace` was expected to fail before.
