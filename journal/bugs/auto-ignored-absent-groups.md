# The automatic rate passed answers that an absent group would change

**Found by** an independent tester (a model), and review.

**How it showed.** The group with the top percentile, deviation or priced count was missing from a top list. `lag` took another neighbour. A condition on a correlated sum lost a row, an empty answer passed, and a mean of sites' ratios ignored an outlier.

**Cause.** Only the rows of the answer were judged. A group with no sampled row has none, nor has one that lost by its error.

**Fix.** Two rules.

- No sample shows that no rare group exists, so `AbsentGroups` assumes one, with small totals and any other figures. The query is refused if that group could win a place, meet a condition that common groups fail, or be a neighbour. A floor on a count shuts it out, and so do consecutive keys.
- The winners of a contest are judged by the widest margin among all its rivals.

An empty answer of figures, and a site's ratio of amounts, have no bound. The tail's warning of an absent group now serves percentiles and deviations too.

**Rejected.** Taking a top list, a sum or an estimated bar for a floor: a rare group passed each. More evidence from tails. A tail has a column's largest values, and shows nothing of a rare group whose values are ordinary but whose mean is the highest.

**Orders of keys.** A second tester got the day before for "the latest day", through `ORDER BY day DESC LIMIT 1`, `DISTINCT ON`, `row_number` and `max(day) OVER ()`. Only orders of figures had been doubted.
These are now treated as a `max` is: the source answers if it may, and otherwise the largest sample does, with a notice. A floor lifts that, and so does a last limit that cuts nothing, or one of 1,000 or more.
Refusing was rejected, since it would fail every panel of the last 30 days. Proving the first key by the column's limits was not tried.

**Named groups.** A top list or a rank by a mean was refused even if `IN` listed all its groups. The probe now counts the groups, and passes if the sample has as many as the lists allow.
A `HAVING` on a mean still needs a floor.

**Left.** A plain breakdown still lacks such a group's own row, and a notice says so if it has means. No fix exists: a table with that group and one without it have the same sample, so the only other choice is to answer no breakdown from a sample.

**Cost.** A top list by a mean needs a `HAVING` on size, even where no rare group exists. A grouped percentile now asks for its column's tail.
Of the 343 panels in `bench/`, on a 30% sample of 400,000 rows and with `max_error` at 20%, 130 were answered where 132 had been.

**Test.** `AbsentFiguresTest`, `AutomaticRateTest.theFirstGroupsByKeyHaveANoticeWhereTheSourceIsRefused` and `AutomaticRateTest.anEmptyAnswerOfFiguresIsNotBelieved`.
