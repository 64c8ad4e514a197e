# Under `best`, halves of the sample bounded totals across sites and sums of stored columns

**Found by** an independent tester (a model).

**How it showed.** Beside a percentile or under `ROLLUP`, a count across sampled hosts was a third of the truth. `sum(b)` of each key's `max(bytes)`, or of `lag(bytes)` in a history, was a sixth. Both were shown as within 25%.

**Cause.** Halves served whatever was not on a list. The first was not added up site by site, and so was not on it. The second had lost its column at the aggregate or window, and passed for a JSON number.

**Fix.** [One gate](../allowed-bounds.md) names what halves may serve. A column's limits now pass through `min`, `max`, `avg`, `lag` and their like, so such sums are still answered where the column has no outliers.

**Cost.** `best` refuses counts of rows that a join or a series of stored length repeats within a group, and percentiles of rows across sites.

**Test.** The sections `sites` and `giants` of `EstimatesGateTest`. The section `even` has the forms that must still be answered.

**A remnant,** also found by an independent tester (a model). One JSON number or array size let a whole amount pass, so `sum(length(body) + cardinality(tags))` was a tenth of the truth. Now every operand must be such a number or a constant, and a number that the query puts into JSON must come from stored ones without outliers, through aggregates too. A condition is passed over only if it chooses between the whole amount and nothing. So `best` also refuses a `CASE` that picks between two JSON numbers by another column. The test is `UnseenRowsTest.aJsonNumberDoesNotVouchForOtherOperands`.
