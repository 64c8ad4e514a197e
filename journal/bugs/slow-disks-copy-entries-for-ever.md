# On slow disks, a short log was copied for ever and nothing committed

**Found by** the simulator: seeds 34001168 and 34001508, on a build just before 3b87c395.

**How it showed.** With syncs of up to a second and a log of 8 kB, nearly every write got `53000` for as long as the disks were slow. Entries were copied thousands of times.

**Cause.** Uncommitted entries in an old file are copied to the log's end, and count as synced only when the copies are. The log turned over sooner than one sync took, in part through the copies, so they were copied again before anyone could acknowledge them.
With the default log of 512 MB that is hard to reach, since only 48 MB may be unsynced.

**Fix.** While its disk is slow, a node copies a group's entries at most every 20 s.

**Cost.** On a slow disk, a group that cannot commit may hold old files for 20 s more.

**Test.** `SlowSyncsTest`.
