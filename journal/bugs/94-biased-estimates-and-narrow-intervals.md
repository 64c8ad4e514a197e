# Some biased estimates pass, distinct counts can be far off, and some intervals were too narrow

**Found by** review of the journal's own measurements. One part is mended, and two are mended in part.

## Intervals at an earlier watermark: mended

**How it showed.** Under `read_at`, a sum of over 100 million had an upper bound of 1.5 million, once its one unsampled outlier had been deleted from the source.

**Cause.** A column's tail is of the source as it is now.

**Fix.** Tablet servers say since when their tail has lost no row that was large enough to be kept for certain, and count a change before their scan as such a loss. If that is after a fixed watermark, the sides are NULL.

That left a tail of up to 30 s in use while its servers were silent. On real processes, an outlier was written and the tablet servers were killed: the upper bound was 55.8 million for a sum of 1,050 million.
Now every reply says from and through which timestamp it holds, every watermark is checked against both, and the same bound is NULL. Removed rows are kept a while, or any update would open the bound: [source-tails.md](../source-tails.md#limits-and-tails-at-a-watermark).

**Left.** A small group can still have far more than its share of over 4,000 outliers.

**Test.** `PastBoundsTest`, whose two cases failed before, `OutlierBoundsTest` and `ColumnLimitsTest`.

## Biased queries over groups: mended in part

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

**Fix.** Those rules looked at the winner's lead, which luck makes large. `Rivals` looks at the spread of all the groups within five standard errors of it, less their noise. What noise explains of the winner's distance from their mean is luck,
and over 10% of the answer is refused. A prototype drew 30,000 samples of 4 to 100 groups, with 40 to 1,000 sampled rows each:

| allowance for chance in the spread | answered, of 6,160 with a bias over 15% | refused, of 9,920 with one under 3% |
| --- | --- | --- |
| none | 8.1% | 2.6% |
| **half a standard error** | 4.1% | 4.7% |
| one | 2.6% | 8.2% |

An aggregate of the groups over a threshold is refused if at least four are within a standard error of it, and they are three quarters as many as pass. On `BiasTest`, the biased runs that were answered went from 29 to 16 of 879,
and the safe ones that were refused from 24 to 29 of 912. With seed 41 and 24 queries on each even or full shape, they went from 26 to 12 of 348, and from 87 to 105 of 1,380.
Shares, windows and aggregates of the first few groups have the same checks. The six other shapes were not run again.

An independent tester (a model) then found sums and shares of a top list refused though its `LIMIT` cut nothing, since only the first group's luck was judged. Now it is the luck of all the places, among the rivals
for the last one, against their sum (`FairEstimatesTest.aTopListThatCutsLittleIsAddedUp`). The counts above are from before that.

**Cost.** One more pass over the groups at the gateway, for each such maximum or threshold.

**Averages.** Their own value does not tell their noise, so the largest of near-equal ones had only the check of drift, and came out 20% or more too high. Now each group's noise is measured: it is the mean square of the distance of its value in the six halves
of the sample from that in the whole. That serves any statistic, such as a ratio or a percentile, and replaces the formula for shares. The groups' keys are carried up to the check. Such a query always computes all six halves, which was not timed.

With that, `BiasTest` has 15 of 879 biased runs answered, and 28 of 912 safe ones on well-filled groups refused. The six other shapes had not been kept, so six were written anew, with these weights for group g: 1 + exp(-(g - 12)² / 30) for 24 groups;
4, 2 and 1 for 3, 6 and 12 groups; 1 + 0.35 sin(πg / 12) for 24; (g + 1)^-0.4 for 22; 1 and 1.6 in turn for 20; and uniform from 0.1 to 1 for 60. With seeds 41 and 43 and 40 queries each, 122 of 468 biased runs were answered, and 189 of 3,372 safe ones refused.
That is far worse than the 8.3% on the earlier six, which these cannot be compared with. No rule was tuned to them.

Those six are now kept as the `TIED` shapes. With seed 53 and 40 queries each, 35 of 204 biased runs were answered, and 90 of 1,692 safe ones refused. No further rule was tried, and
`BiasTest.aBiasedMedianOfTiedGroupsIsRefused` is expected to fail.

**Left.** The checks are statistical. Most of those 122 are 11 to 14% off, just over the limit of 10%, or pick among groups that tie on the source. In a `WITH` query that is used twice, groups are told apart only by the columns that it gives.

**Test.** `MisleadingEstimatesTest.theLargestAndSmallestOfEqualGroups` and `theNumberOfEqualGroupsOverABar`, of whose 8 cases 6 failed before. `theFirstOfEqualGroups` and `theLargestOfEqualShares` hold the other forms.
Two of the four cases of `theLargestOfEqualAverages` failed before.

## Distinct counts: mended in part

A prototype drew 880 samples of 22 laws, at 10% to 0.01%. Of the estimates, 277 were off more than twofold, and 366 were within 25%.

| refuse if | bad ones answered | good ones refused |
| --- | --- | --- |
| the ends that the expected counts allow differ over 2-fold | 1% | 47% |
| over 4-fold | 32% | 19% |
| over 10-fold | 43% | 13% |
| fewer than 20 values were seen twice | 30% | 29% |

The only rule that stops the bad ones refuses half of the good ones. A sample in which most values occur once is the same whether they are unique or come in dozens.

**Fix.** A count over the whole table is refused if its high bound is over 16 times its low one, unless the query asks for a bound. And a count of few values, which came to 78 languages of 6 in a thin group, is kept within those of its table.
A survey of at most 50,000 sampled rows finds that number.

**Cost.** Below 100%, each distinct count of a plain expression takes one more read of every shard, before the query's own. It was not timed on a quiet machine.

**Left.** The counts of groups are not refused. In the panels of `bench/`, those whose bounds were that far apart were often wrong twofold or more. But such panels are 3% of the first corpus and 14% of the third by weight, and the aim is to refuse at most 2%.
They keep their notice and their interval. Under the limit of 16, a count can still be off severalfold.

No estimator can mend this. At 1%, 400 sampled values that each occur once come as well from 40,000 unique ones as from far fewer that repeat, and a mixture of both looks like one law. Only a refusal is left, so the panels were measured
for a limit that would spare them. There is none. At 1% of 600,000 rows, 13 panels with a `GROUP BY` show a group whose bounds are over 16 times apart, among them groups of over 1,000 sampled rows, where the test's wrong group has 400.
Counting on a larger sample or on the source would read what the analyst's rate forbids.

**Test.** `aThinGroupHasNoMoreValuesThanItsTable` and `aDistinctCountOfRareAndFrequentValues` in `MisleadingEstimatesTest` failed before. `aGroupsDistinctCountOfRareAndFrequentValues` is expected to fail.

**Mended later.** A group's count whose bounds are over 16 times apart is NULL where it is only shown, so its panel is still answered, and has the query refused where it is used (`GroupedDistinctCountsTest`).

## Checks that were blind: mended

- **Two hashes.** Variants were matched by a bucket that Java and DuckDB computed differently. When only the halves fell back to DuckDB, nothing matched, the drift was zero, and an answer three times too large passed.
  `Buckets` now defines one hash for both, and a drift that cannot be measured fails (`BucketsTest`, `StabilityTest`).
- **Rankings of noise, and figures of few rows in large groups:** see [the design](../rankings-and-lone-groups.md), `RankingsTest` and `SupportTest`.
- **`REPEATABLE (seed)` was ignored,** so a training set and a test set had the same rows. It is refused.

## The panels that are refused

By weight, for six analysts, on tables of 600,000 rows. The checks of averages, ties, extremes and unique columns changed none of these figures.

| corpus | 1% | 5% | 50% | which |
| --- | --- | --- | --- | --- |
| `bench/corpus` | 1.90% | 0.76% | 0.76% | `slowest_big_hosts`, and at 1% `hosts_big_number` |
| `bench/second-corpus` | 4.74% | 4.74% | 2.11% | `repeat_buyers`, and below 50% `shared_cards` |
| `bench/third-corpus` | 1.53% | 1.22% | 0.92% | `viewing_days`, and now and then `search_cloud` |

The second is over the aim of 2%, and rightly so. Unchecked at 5%, `shared_cards` lists none of the true 20 cards. `repeat_buyers` says that 781 customers have ten orders or more and nobody has fewer, where 11,946 have one and
one has ten. At 50% it finds nobody with an odd number.
