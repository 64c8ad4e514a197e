# A shorter `keep` deleted the last good backup

**Found by** an independent tester (a model), on real processes. Review found the other ways.

**How it showed.** The newest backup was verified, and later lost a file. When `keep` was shortened, the schedule deleted all the good ones, with no alert.
An old verification also counted when a restore or an increment had held a backup back, when the verified backup was being dropped, and when a drop had waited through a stop of the cluster.

**Cause.** Any verification counted that had ended after the backup's time of expiry, however long ago, and that time moves with `keep`.

**Fix.** `Expiry` has one rule: the schedule's own verification vouches for what was due when it began, and only while the drops follow it without a break. A new `keep` cancels the step under way.
So does a gateway's taking a drop that is over 15 s old.

**What lost.** Clearing `verified_at` on a change would falsify `backup_history`. A verification before each drop would read the newest chain once for every backup of the old one.

**Cost.** An operator's verification no longer spares the schedule its own. A backup that somebody's increment needs is tried once a period, and not every ten minutes, since each try takes a verification. No format changed.

**What is left.** A file can still be lost between its verification and the drops that follow at once.

**Test.** Five tests of `SchedulerTest`, from `aShorterKeepDoesNotGoByAnOperatorsOldVerification` on.
