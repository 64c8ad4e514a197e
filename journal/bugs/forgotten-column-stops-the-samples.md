# A put with a forgotten column stops its table's samples

**Found by** an independent tester (a model), on real processes.

**How it showed.** All nodes went back to before an `ADD COLUMN`, and a Java client that knew the column put a row. That was acknowledged, and the watermark stood still until `ADD COLUMN _mixed_3 bytea`.

**Cause.** A leader took a [mark](two-histories-mix-a-column.md) with more columns than it knew, unless its own were of a later alteration, since it might be yet to hear of them. The sample server then waited for a catalog that had the column.

**Fix.** A leader takes no write whose mark has more columns than it knows. If its catalog's version has reached the mark's, the column is forgotten, and the write gets `42703`. Versions skip ahead
when the controllers restart, so that holds as soon as they are back. Until then the write waits, with `53000`.

**Why it was left open at first.** If the controllers failed just after an `ADD COLUMN`, Java clients' writes would stop until their return. But that statement returns only once the live servers have the catalog, and the
tablets with a leader have logged the columns. So only a client that opens the table during the statement waits, or one whose tablet had no leader then. So does one that writes to a table that was once altered and has just been
truncated, until its tablets' first tick. The README lists that wait.

**Tests.** `ForgottenColumnTest.aPutWithAForgottenColumnIsRefusedThoughNoneHasTakenItsPlace` and `aPutWaitsUntilItsTabletHasHeardOfTheColumn` both failed before the fix. Three older cases there wrote a column that the servers had not heard of
through a Java client. They now write it as a gateway does.
