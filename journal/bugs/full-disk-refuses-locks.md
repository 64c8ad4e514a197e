# Deletes that met each other were refused on a full disk

**Found by** an independent tester (a model). With all disks under their reserve, 55 of 80 overlapping `DELETE`s failed with `53100`, whose hint is to delete rows.

**Cause.** A commit that has given way first locks the contested key with a check. A full disk admitted only the two kinds of mutation that remove a row.

**Fix and cost.** It refuses only mutations that store a value. No cost.

**Test.** `PartUpkeepTest.aFullDiskStillLocksAKeyThatIsOnlyChecked`.
