# A bucket that hung amid its parts stalled a folder's backup

**Found by** an independent tester (a model).

**How it showed.** A bucket answered for small files and hung on parts. A backup to a folder then stayed at 0 rows.

**Cause.** Only the short tasks had threads for each kind of store. Those that move rows shared four.

**Fix.** Each kind of store has all its own workers.

**Cost.** Up to eight more threads on a server that uses both kinds.

**Memory.** The kinds still shared the memory for backups, so on a small heap the hung tasks held all of it. Now each kind's backups, and its restores, hold at most an eighth of the heap, unless one task alone needs more.
Parts are at most a 32nd of the heap, and a restore keeps fewer batches in flight where four do not fit. Small heaps thus run fewer tasks at once; not timed.
A task over a deep chain may still need most of the half that all of them share. Others then wait for its timeouts, since its files really are in the heap.

**Test.** `HungPartsTest`.
