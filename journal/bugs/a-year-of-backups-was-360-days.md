# Backups that were kept for a year went after 360 days

**Found by** an independent tester (a model).

**How it showed.** `keep => '1 year'` was stored as 360 days, and a month as 30, though `keep` is a least time.

**Cause.** Every interval of a procedure was read with months of 30 days.

**Fix.** In `keep`, a year has 366 days and a month 31. The longest period is still 100 years. Calendar arithmetic in the controllers would need a new field, to delete a backup a few days sooner.

A schedule that 0.4 stored has only its microseconds. It is known by its absence from the catalog's list of changes, and each 30 days of its `keep` count as a month.

**Cost.** A backup may stay some days longer than asked.

**Test.** `RestoreTest.backupsAreKeptForTheLongestThatTheirMonthsCanLast` and `SchedulerTest.aYearThatTheLastReleaseStoredLastsAYear`.
