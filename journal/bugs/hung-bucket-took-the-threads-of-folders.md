# A bucket that hung amid its parts stalled a folder's backup

**Found by** an independent tester (a model).

**How it showed.** A bucket answered for small files and hung on parts. A backup to a folder then stayed at 0 rows.

**Cause.** Only the short tasks had threads for each kind of store. Those that move rows shared four.

**Fix.** Each kind of store has all its own workers.

**Cost.** Up to eight more threads on a server that uses both kinds.

**What is left.** The kinds share the memory for backups, a quarter of the heap. Four hung tasks hold 128 MB with the default parts, and more in a deep chain. So on a small heap a folder may still wait, until the bucket's attempts have timed out.

**Test.** `HungPartsTest`.
