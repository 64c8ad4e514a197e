# A mean of sites' pages a day skips the twofold check

**Open.** `UnseenRowsTest.aSitesPagesADayAreChecked` shows it.

**Found by** an independent tester (a model), on real processes, after two mends of [the gate](../allowed-bounds.md).

**How it shows.** Two giant hosts are not sampled. At 10%, the mean of each host's `count(*) * 1.0 / count(DISTINCT day)` is 1 for a true 5, with no bounds. So is that of its
`sum(c) / count(*)` over days, and of its latest day's count by `DISTINCT ON`.

**Cause,** by reading. `Figures.amountsIn` takes a ratio for a share if its divisor may grow with the site, and a count of days does not. The third form is not traced.

**To try.** Spare a ratio only if both sides count or add up the same rows.
