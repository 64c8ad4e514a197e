# Bounds lost their tail when a tablet split or got another leader

**Found by** CI, where `CoverageThroughSqlTest` failed once. The test was then changed to ask again.

**How it showed.** With the asking again taken out and the waits logged, a run on a crowded machine lost a tail. The freshly loaded table was split, and a query gave up while a server said that it was scanning. That run still passed, since an open bound counts as holding.

**Cause.** A query waited 15 s only for a table's first scan, and only before it chose its watermark. For the scan of a tablet's new leader, or at any point after that choice, it waited one second. Scans run at a low priority, and took up to 5 s there.

**Fix.** One loop waits in all these cases: for a scan as long as `max_staleness`, within 15 to 180 s, and for a missing leader 5 to 15 s. If the new scan began after the chosen watermark, the query starts over once. The tests no longer ask again.

**Cost.** After a change of leader, queries with bounds of sums wait for the scan. While a tablet is down, they wait during the first 5 s by default, where it was one.

**Test.** `TailRoundsTest.aQueryWaitsForTheScanOfANewLeaderThoughTheTailWasKnownBefore`.
