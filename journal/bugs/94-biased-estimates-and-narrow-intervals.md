# Some biased estimates pass, distinct counts can be far off, and some intervals were too narrow

**Found by** review of the journal's own measurements. One part is mended, and two are open.

## Intervals at an earlier watermark: mended

**How it showed.** Under `read_at`, a sum of over 100 million had an upper bound of 1.5 million, once its one unsampled outlier had been deleted from the source.

**Cause.** A column's tail is of the source as it is now.

**Fix.** Tablet servers say since when their tail has lost no row that was large enough to be kept for certain, and count a change before their scan as such a loss. If that is after a fixed watermark, the sides are NULL.

**Cost.** A reply has one more field. Under `read_at` and in a block, a column whose largest rows keep changing has no bounds. Keeping removed rows for two minutes would spare that, and was not built.

**Left.** A tail that is up to 30 s old serves during a new scan, and a watermark that is not fixed is not checked. A small group can still have far more than its share of over 4,000 outliers.

**Test.** `PastBoundsTest`, whose two cases failed before.

## Biased queries over groups: open

The manual gave 3.8%, which was measured on shapes that the rules had been tuned to. It now gives the figure for six new shapes: a bell, three tiers, a daily wave, a shallow Zipf law, two levels and uniform sizes.
These are 60 queries on each, on 12 samples, with seed 41. Seed 43 had 56 of 468 biased ones answered (12.0%) and 35 of 972 safe ones refused, so the manual gives both seeds together: 8.3% and 5.2%.

| rule | biased answered, of 552 | safe refused, of 1,056 |
| --- | --- | --- |
| **a drift of 5%, as it is** | 29 (5.3%) | 71 (6.7%) |
| a drift of 4% | 26 | 80 |
| a drift of 3% | 19 | 95 |
| 5%, and refusing a largest or smallest count whose rivals within 2.5 standard errors predict an overshoot of 10% | 24 | 95 |

Each refuses two to five more safe runs for each biased one that it stops. The last also refused the largest host of `ProbesTest`, and still answered the largest of 22 equal groups 21% too high. None was kept.
What passes is a maximum or a threshold among groups that differ by about their noise, where the fair and the biased case give much the same sample.

**Test.** `MisleadingEstimatesTest.theLargestOfEqualGroups` is expected to fail.

## Distinct counts: open

A prototype drew 880 samples of 22 laws, at 10% to 0.01%. Of the estimates, 277 were off more than twofold, and 366 were within 25%.

| refuse if | bad ones answered | good ones refused |
| --- | --- | --- |
| the ends that the expected counts allow differ over 2-fold | 1% | 47% |
| over 4-fold | 32% | 19% |
| over 10-fold | 43% | 13% |
| fewer than 20 values were seen twice | 30% | 29% |

The only rule that stops the bad ones refuses half of the good ones, and the manual promises these counts with a notice. A sample in which most values occur once is the same whether they are unique or come in dozens. So the
notice and the interval stay.

**Test.** `MisleadingEstimatesTest.aDistinctCountOfRareAndFrequentValues` is expected to fail.
