# A hung bucket held up cancels, and jobs on folders

**Found by** an independent tester (a model), on real processes.

**How it showed.** While four jobs waited for an S3 store that did not answer, `cancel_backup` and a restore from a folder timed out.

**Cause.** All short tasks of a server shared four threads.

**Fix.** Buckets and folders have threads of their own, and so has the spelling of a bucket's locations, with which a cancel begins.

**Cost.** Five more threads. The cancel is recorded at once, but its call still waits for the job to clean up.

**Test.** `FaultyStoresTest`.
