# The simulator had no hung disk, narrow link or late command

**Found by** review, after independent testers (models) had found four bugs of those kinds on real processes.

**Cause.** The faults were missing. Slow disks were there, but progress was demanded only after healing, so a cluster that stood still under them passed.

**Fix.** Random steps now hang a disk, slow most disks, limit bandwidth, and give up commands that are held on their way (`GivenUpCommands`). Each seed without a disaster also ends with a hung disk,
slow syncs or narrow links that last, and must make progress meanwhile (`Ordeals`).

**A fault of the simulator came out.** A worker's tasks got their lengths when they were queued, so a disk stayed slow for many seconds after it was healed. Two seeds missed the limit of a later cut, on a server that had been slow.
Tasks now get their lengths when they begin.

**Tried.** Lasting slow syncs at first slowed every worker. They now slow only those that write to a disk, and random steps still slow them all. That made one failing seed pass, but was not shown to be its cause: it looked just like
[a fault of the product](slow-disks-copy-entries-for-ever.md) that two later seeds showed. Undoing only the counting of late votes failed none of 200 seeds, so the planted bug undoes the candidates' pause too.

**Cost.** A seed takes nearly twice as long.

**Left.** The fake stores sync and hang only through their workers, so a sample server's store never hangs here. The limit on bandwidth is for each connection, not for a machine.

**Test.** `PlantedBugTest` undoes the fixes of those four bugs.
