# An upsert returned its rows out of order

**Found by** an independent tester (a model), on real processes.

**How it showed.** In a block or a query string, a row that a rival wrote meanwhile came last, in 33 of 345 tries.

**Cause.** The row was computed again, and appended behind the others.

**Fix.** An upsert locks its keys before it reads them, so no row is computed twice.

**Test.** `BlocksTest.anUpsertThatHasWaitedReturnsItsRowsInTheOrderOfItsInput`.
