# A failed increment pinned its base for good

**Found by** an independent tester (a model), on real processes.

**How it showed.** An increment failed in an outage of S3, was taken again at its location, and was dropped. Its base could then never be dropped.

**Cause.** The failed job could not clean up, so its marker kept its claim alive, and a drop knew only the latest id at the location.

**Fix.** A drop also discards what the failed backups at its location have left.

**Cost.** A few requests for each. One that is no longer among the last 200 jobs has to be deleted by hand.

**Test.** `SchedulerTest.aDropAlsoClearsWhatFailedBackupsHaveLeftAtItsLocation`.
