# Writes stall before the disk is full, and a drop frees nothing

**Open.** Found by an independent tester (a model), on real processes.

**How it shows.** On 800 MB disks with a 32 MB reserve, writes and deletes hung at 145 MB free. `DROP TABLE` then filled the disks and freed 1 to 3 MB of 119.

**Cause.** A compaction that does not fit is cancelled, so the backlog stays high and every write is held. The drop's own compaction ignores the room, fails, and is never tried again.

**What a fix needs.** A store that cannot compact must count as full. A drop must free space without needing much, and go on until it has. No fix has been tried.

**Test.** `ReclaimTest`, expected to fail, shows the missing second attempt. The stall needs a small real disk, and has no test.
