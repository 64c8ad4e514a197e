# Samples believed extremes through functions, ties of small numbers and picks inside aggregates

**Found by** review, of what [the fourth pass](checks-of-samples-fourth-pass.md) left. An independent tester (a model) found the last three rows, which that pass had caused.

| how it showed | cause | fix | test in `RareRowsTest` |
| --- | --- | --- | --- |
| `left(max(status)::text, 1) = '5'`, `max(status) % 200 > 0` and `avg(status) / max(status) > 0.5` ignored an unsampled 500. | An extreme was forgotten in a function of which nothing was known, and as a divisor. | `Reach` knows more functions that keep order, such as `age`. After any other, one row may move the value either way, so no outcome is proved. A group's average over its own extreme is no rate. | `anExtremeThroughAnyFunction` |
| So did `(SELECT max(status) …) > limits.most`. | Only a constant, an estimate or a group's own column was a bar. | A small table's column is one too. | `anExtremeAgainstAnotherTablesColumn` |
| `avg(status / 100) > 2` was false in a group whose sampled rows all had 2. | Small numbers tie by chance, and the check could not see their spread. | `AlikeRows` adds the count, minimum and maximum to the aggregation. A tie of 30 or more equal values is refused. | `aTieOfSmallNumbersInEachGroup` |
| `count(*) FILTER (WHERE id = (SELECT max(id) …))` gave 10 for 1 at 10%. | The floor of 5 counted all of the answer's sampled rows. | `FewPicks` counts those that pass the pick, and those that add to the total, over all the groups. It refuses if both are one to four. | `aTotalOfTheRowsThatOneSampledRowPicks` |
| The week before `max(ts)` was refused under `LIMIT 0`, or a `HAVING` that no group met. | The floor counted the rows that were shown. | It counts those that are aggregated. None at all is a zero like any other. | `theRowsNearAnExtremeAreCountedWhicheverAreShown` |
| `GROUP BY status HAVING avg(status) >= 500` was refused. | A tie was doubted even where the group fixes the value. | It is not doubted there. | `butAlikeRowsOffTheBarOrFixedByTheirGroupAreAnswered` |
| So were `(max(ts) - min(ts)) / count(*) < …`, `count(*) > 100 * span`, and a `CASE` that clamps a minimum. | Only an estimate over an extreme was a rate. | A count beside a span is one either way. Such a `CASE` is `least` or `greatest`. | `butOneThatKeepsItsOrderOrDividesATotalIsAnswered` |

Each failed before, but for the fifth: the tests did not reach the old floor, so that one was shown on a real cluster.

**Cost.** A test of a group's average against a constant, or of its sum against its count, computes three more aggregates. Each pick in a total adds two counts, and the gateway runs its last steps once more for each, and for picked rows. None of this was timed.
A test of a time's hour or month after `max` is refused, as is any other that keeps no order. A wide window before `max(ts)` is still refused if another filter leaves one to four sampled rows of it, since counting the window alone would take a second read.

Each panel of `bench/` was asked with three analysts' filters at 10% and 1%, on a real cluster with 400,000 rows a table. The same ones are refused as before. The last column is an attempt that was undone.

| folder | queries | refused | by weight | with distinct counts of groups |
| --- | --- | --- | --- | --- |
| `corpus` | 600 | 11 | 1.6% | 2.6% |
| `second-corpus` | 240 | 12 | 4.7% | 5.5% |
| `third-corpus` | 240 | 7 | 1.2% | 2.9% |

**What failed.** The check of a whole table's distinct count, that its bounds are at most 16 times apart, was run on each group. Refusing for any such group gave 3.3%, 6.8% and 6.5%.
The table has the mildest rule that still stops `aGroupsDistinctCountOfRareAndFrequentValues`: only if all the counted values are in such groups. At 1% six panels are like that, with 2 to 28 groups. That passes the limit of 2%, so the test is still expected to fail.

**Left.** Three wrong answers, which [the sixth pass](checks-of-samples-sixth-pass.md) takes up.
