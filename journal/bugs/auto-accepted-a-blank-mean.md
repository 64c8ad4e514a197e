# The automatic rate passed answers that lacked a figure

**Found by** an independent tester (a model).

**How it showed.** A listed group's `avg(ms) FILTER (…)` was NULL for 228. Review then found more of the kind: a mean that an outer join pads or a `CASE` fills in, a blank sum, and a group that is missing from a breakdown or a top list though one unsampled row makes it the largest.

**Cause.** Only the figures of the rows that were there had a margin.

**Fix.** A blank mean, ratio or percentile has an infinite error. A blank sum has the bound that its column's tail gives. `UnlistedGroups` joins the tail's groups in full, and every listed bound reaches as far as a missing or dropped group's would. A count that is divided by a column is a ratio, and no longer has a small total's allowance.

**Left.** [Other absent groups](auto-ignored-absent-groups.md).

**Cost.** A mean that is NULL in the source too reads the source or is refused. So does a breakdown whose `HAVING` or `LIMIT` would have dropped the group with the giant anyway.

**Test.** `AbsentFiguresTest`, and `AutomaticRateTest.aMeanOfNoSampledRowsIsNotGoodEnough` and `aCountForEachInhabitantIsJudgedByItsOwnSize`.
