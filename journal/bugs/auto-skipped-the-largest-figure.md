# The automatic rate did not judge the largest figure

**Found by** an independent tester (a model).

**How it showed.** In bytes by type the top row was up to 46% off, and the largest days of a month up to 116%.

**Cause.** The rows to judge were picked by their sampled rows, among the first twenty. A few videos are most of the bytes and few of the rows.

**Fix.** Every row is judged. A small count or sum is held to the size of its column's large ones, and any other figure to its own. A notice says when that allowance was used. The sum of a rare group, whose high bound an analyst sees as open, is given the limit that the column's tail sets.

**Cost.** A mean or a ratio of one rare group sends the whole answer to a larger sample, the source or a refusal. The hint suggests `HAVING`.

**Test.** `AutomaticRateTest.anEstimateIsJudgedInAnyRowAndThoughItOnlyOrdersTheAnswer`, and the families by type in `AutomaticAccuracyTest`.
