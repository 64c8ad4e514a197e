# Repeated grouping sets were doubled beside a count of sites

**Found by** an independent tester (a model), on real processes.

**How it showed.** `count(*), count(DISTINCT site) … GROUP BY lang, ROLLUP (lang, status)` gave 12 rows for 8.

**Cause.** The figures from rows and from sites are joined by group. A set that is listed twice had its rows twice on both sides.

**Fix.** Only the first side keeps the repeats.

**Cost.** None.

**Test.** `AwkwardPanelsTest.allTheRowsGiveTheSourcesAnswerAndHalfOfThemSomeAnswer`, and `SameAsSourceTest` for `GROUPING_SETS`.
