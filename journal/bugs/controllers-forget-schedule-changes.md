# Controllers that went back follow an old schedule of backups

Open.

**Found by** an independent tester (a model).

**How it shows.** Restored or forced controllers revive a schedule that had been ended, and it deletes its backups. They also forget a longer `keep`.

**Likely cause.** Schedules are only in the controllers' ledger. The nodes remember the catalog, so nobody reminds the controllers of them.

**Not yet tried.** Recall schedules with the catalog, or expire nothing after a rollback until an operator has set the schedule again.

**Test.** `OneHistoryTest.aScheduleThatWasEndedStaysSo` and `aKeepThatWasLengthenedStaysSo`, marked `@KnownBug`.
