# A missing `.history` file reported all of a table's writes as lost

**Found by** an independent tester (a model).

**Cause.** A store with rows and no record was given a made-up lineage with no branch. Every true lineage has one for each leader, so it seemed to fork at the beginning of time.

**Fix.** The record is always saved before the rows, so such a store has lost a file. It is now set aside as damaged, like one whose record fails its checksum.

An old test asked for the false report: it added a branch below the frontier, which is just what an ordinary election leaves. It now asks that nothing is read from the store, and nothing reported.

**Cost.** That replica is no witness of a true loss at the same time. It could not tell one before either.

**Test.** `SampleServerTest.aStoreThatLostItsRecordIsDamagedAndNoSignOfLostWrites`.
