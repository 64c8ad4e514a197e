# An `UPDATE` with one oversized row is partly applied

**Found by** an independent tester (a model), on real processes. The fix of [shared requests](56-one-write-fails-a-shared-request.md) uncovered it.

**How it showed.** Of three rows in one tablet, one would pass 1 MiB. The statement gave `40003` with two rows changed, where it used to give `54000` and write nothing.

**Cause.** The gateway does not check the size of the merged row. The tablet used to take the whole request back, and now refuses each write alone.

**Fix.** The gateway merges each change with its row before it sends the first. Where it has not read the whole row, as in a scan, an update to constants or an upsert that only copies, it asks the tablets for
those rows that are near enough to the limit. This holds across tablets and batches, which the old refusal did not.

**Cost.** One more read for each row of such a statement, if it has several rows and leaves a column of unbounded length alone; not timed. While one of its tablets is down, it now fails with nothing written.

**Left.** A row that another writer makes larger between the check and the write is still refused alone, with `40003`.

**Test.** `OversizedRowsTest`.
