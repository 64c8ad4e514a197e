# A statement skipped a row whose key had moved

**Found by** an independent tester (a model), on real processes.

**How it showed.** `UPDATE t SET n = n + 1` missed a row that a rival gave another key, in 107 tries of 120. `DELETE FROM t` beside a reload deleted just those new rows whose keys it had seen.

**Cause.** A change that missed was computed again on its own key alone.

**Fix.** The whole statement runs again, under locks. A large one beside steady writers now scans two to five times, where it scanned once.

**Test.** `BlocksTest.aStatementFindsARowWhoseKeyHasMovedAndTakesNoNewRowForAnOld`, and `ImplicitTransactionsTest.anUpdateOfAllRowsEndsBesideWritersThatInsertAndThenUpdate` for its end.
