# `NOT IN` missed a NULL that was not sampled

**Found by** an independent tester (a model), on real processes.

**How it showed.** On a sample by a nullable site, `sect NOT IN (SELECT sect …)` counted 2,170 sites. The truth was 0, since the list had a NULL.

**Cause.** A list of sites was taken to decide each site by that site's own rows. But one NULL decides every row. Samples of rows had the same gap where the NULL was rare.

**Fix.** `NullsInLists` finds the lists for which the query tells false from NULL. Such a list of sampled values must be proved to have no NULL: by a key, `NOT NULL`, a generated column's expression or a condition. If only the tested value can be NULL, the sampled list must not be empty. Otherwise the query is refused. A second tester found that a list of top groups could lack its NULL too, if the sample left a place free. Well-filled groups must now take all its places.

**Not chosen.** Looking for a NULL in the sample of rows. Finding none there proves nothing.

**Cost.** A new refusal below 100%, also for a nullable column that happens to have no NULL. Its hint names `NOT EXISTS` and `IS NOT NULL`.

**Test.** `AwkwardPanelsTest.aNotInThatAnUnsampledNullWouldOverturnIsRefused`, and `SameAsSourceTest` for `ABSENCES`.
