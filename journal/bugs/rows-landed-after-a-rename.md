# Rows landed in a table after its rename

**Found by** an independent tester (a model), and review.

**How it showed.** A job renamed `log`, archived it and dropped it. A `COPY` or a block that had begun before the rename committed afterwards, and its acknowledged rows were in neither table.

**Cause.** A rename fenced nothing, and writes went by the table's id.

**Fix.** A rename goes behind a fence, and the entry that lifts it logs the catalog's version. Tablets refuse the writes, stages and sweeps of those who opened the table earlier, with `42P01`.

**Cost.** A rename pauses its table, and needs all its tablets. A Java program has to open a renamed table again.

**Test.** `NameIntervalsTest.aWriteThatIsUnderWayDoesNotLandAfterARename` and its neighbours, and `RenamesAndOldRowsTest.aJavaClientWritesNoMoreUnderAnOldName`.
