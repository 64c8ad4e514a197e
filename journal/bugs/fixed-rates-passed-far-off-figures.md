# Fixed rates passed figures that were far off

**Found by** an independent tester (a model).

**How it showed.** A total over sites gave 30,000 for 60,000. An aggregate of the groups over a threshold had a value where the source has no such group.

**Cause.** Only bounds asked the sample of rows for larger sites. A threshold was doubted only if four groups crowded at it.

**Fix.** A total or a mean over sites without bounds is refused if unsampled larger sites would add half as much again. An aggregate of groups over a threshold is refused unless one leads it by two standard errors.

| | answered before | far off | answered now | far off |
| --- | --- | --- | --- | --- |
| 100 totals over five skewed laws of sites; far is 50% | 94 | 29 | 51 | 10 |
| 2,880 runs on near ties, seed 53; far is 30% | 2,276 | 37 | 2,247 | 23 |
| the same with seed 71, which chose nothing | 2,333 | 9 | 2,308 | 3 |

**Tried.** A drift of 4% in place of 5% let 12% of the biased near ties pass, and 3% let 10% pass. They refused 7 and 10% of the safe queries on full groups, where 5% refuses 5.6%.
Refusing sites' totals at a quarter in place of a half answered 39, of which the same number were far off.

**Left.** 15% of the biased near ties pass, such as a median that is 14% off. A total over sites can still be far off, with a notice and bounds that hold, and is not checked beyond a window or a second grouping.
[Distinct counts](distinct-count-far-too-low.md) are as they were: tables whose counts differ severalfold give the same sample.

**Cost.** Such a total also groups the sample of rows by site. A condition that those rows cannot evaluate is taken to keep the large sites, so some fair totals are refused.

**Test.** `SiteCoverageTest.aBareTotalIsRefusedOrSeldomFarOff` and `MisleadingEstimatesTest.theGroupsOverABarThatOnlyTheLuckiestPasses`. `BiasTest`, `GroupedDistinctCountsTest` and `SiteCoverageTest` each have a `@KnownBug`.

**Since 0.6,** [one rule](../exact-or-refused.md#extrapolated-figures-at-a-fixed-rate) replaces these checks.
