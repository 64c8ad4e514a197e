# Prepared statements went on using a discarded table

**Found by** an independent tester (a model).

**How it showed.** After `DISCARD TEMP`, a prepared `INSERT` was acknowledged into the discarded table, and not the lasting one that it had hidden. `DISCARD TEMP` did nothing to a table that its own block had made. An error after it in one query string did not say that rows were gone.

**Cause.** Kept plans ended when the catalog or a setting changed. A discard changes neither until the table is swept away later.

**Fix.** A session's temporary names have a version, which kept plans check too. A table that the block holds counts as one to discard, so the statement is refused there as it is for any other. A discard counts as a write.

**Cost.** One comparison for each execution of a kept plan.

**Test.** `SearchPathTest.aPreparedWriteLeavesADiscardedTable` and `aDiscardIsNeitherSkippedNorPassedOffAsUndone`.
