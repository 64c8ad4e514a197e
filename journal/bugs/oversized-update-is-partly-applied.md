# An `UPDATE` with one oversized row is partly applied

**Found by** an independent tester (a model), on real processes. The fix of [shared requests](56-one-write-fails-a-shared-request.md) uncovered it. It is open.

**How it showed.** Of three rows in one tablet, one would pass 1 MiB. The statement gave `40003` with two rows changed, where it used to give `54000` and write nothing.

**Cause.** The gateway does not check the size of the merged row. The tablet used to take the whole request back, and now refuses each write alone.

**Not fixed.** No fix was tried. The gateway should check the size before it writes.

**Test.** None.
