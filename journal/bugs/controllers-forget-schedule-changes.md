# Controllers that went back followed an old schedule of backups

**Found by** an independent tester (a model).

**How it showed.** Restored or forced controllers revived a schedule that had been ended, and it deleted its backups. They also forgot a longer `keep`.

**Cause.** Schedules were only in the controllers' ledger, of which no node reminds them.

**Fix.** The catalog lists the last change of each schedule, and the ledger follows it after a recall. Nothing expires until most tablet servers, and all that are not gone, have [confirmed the history](old-restore-job-drops-the-live-table.md).
Ending a schedule also cancels its expiry.

**Rejected.** Expiring nothing after a break until the schedule is set again. A plain restart looks the same, and stores would fill.

**Cost.** A version of the catalog for each change. After a change of leader, expiry waits for a silent server for up to `controller.repair_after`.

**What is left.** The list needs cluster version 5, so a change that was made before `finish_upgrade` can still be forgotten. It has the last 256 ended schedules.

**The forgotten backups.** Those that only the forgotten history took never expired, and an independent tester (a model) showed that they held their bases too. Since 0.7 the catalog lists the latest 1,000 that schedules have taken, and the ledger adopts those that it lacks.
Listing the store lost: expiry would delete what it never recorded, such as another cluster's backups. The cost is a version of the catalog for each scheduled backup and drop.

**Test.** `ControllersGoBackTest`, `OneHistoryTest.aScheduleThatWasEndedStaysSo` and `aKeepThatWasLengthenedStaysSo`.
