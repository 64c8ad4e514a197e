# Totals and distinct counts across sites skipped the twofold check

**Found by** an independent tester (a model).

**How it showed.** At a fixed rate, a count under `ROLLUP` or beside a percentile was 7,800 or 67,750 for 19,500. Groups of 8 hosts showed 1, 10 or 20 for `count(DISTINCT host)`.

**Cause.** Only totals that had bounds were checked. A count of sites was taken for a plain count, and a group without a sampled site was given one.

**Fix.** [The exposure](../allowed-bounds.md) decides what is checked, in windows too, and a total without bounds fails. `SiteBySite` gives bounds under grouping sets and beside a percentile. A distinct count of sites is checked, also as the divisor of a mean. The filler only orders its group, and is shown as NULL.

**Cost.** Each grouping set, up to eight, aggregates the sample by site again. That was not timed. A distinct count of under about a dozen sampled sites is NULL without its bounds.

**Test.** The section `sites` of `EstimatesGateTest`, and `SitesTest.inAGroupItIsNullAndTheOthersAreShown`.

**A remnant,** also found by an independent tester (a model). The mean of each host's `avg` or `max` of counts, and the sum of each host's `array_length(array_agg(…))`, were a fifth of the truth. A mean was checked only if its operand was a plain total, and a large site's list was taken unscaled from the sample of rows. Now `Figures.isSteady` lists the aggregates that do not grow with a site. A mean of any other is checked, unless it is a ratio, and the sample of rows stands in only for those and for totals. These forms have no high bound, so they are refused on even sites too. The test is `UnseenRowsTest.aSitesSizeIsCheckedHoweverItIsComputed`.
