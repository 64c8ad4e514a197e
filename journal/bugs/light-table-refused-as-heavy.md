# A tiny table of many tablets was refused as too large to scan

**Found by** an independent tester (a model), on real processes.

**How it showed.** `count(*)` of 3,000 rows in 220 tablets gave `54000` for about 2 s after a split or a server's shutdown, and always without controllers.

**Cause.** The controllers gave a size only if every tablet was measured, and the gateway took an unknown size for a large one.

**Fix.** Tablets that are not measured count as average ones, unless they are the most. Without a size, the gateway goes by the last one.

**Cost.** A table that has grown since may be scanned without `minitable.allow_large_scans`. That is slow, but not wrong.

**Left.** A gateway that was never told the size still refuses, since it cannot know. The error names the setting that lifts the guard.

**Test.** `TableSizeTest`, and `OperationsTest.aLightTableStaysLightWithoutControllers`.
