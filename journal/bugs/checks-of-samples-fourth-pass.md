# Samples still said that all is fine, scaled lone rows and listed groups by luck

**Found by** independent testers (models). All but the last row were left by [the third pass](checks-of-samples-third-pass.md).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `max(status) > 2 * avg(status)` was false beside an unsampled 500, also through `-`, `/`, `abs`, `LIKE` or a `CASE` that gives a count. | An extreme lost its reach beside any other estimate, and only exact values were bars. | Other estimates stand still while one row moves an extreme. A match with a pattern or a list is proved by no row. | `aMaximumAgainstAnAverage`, `noFormOfATestSaysThatAllIsFine` |
| `sum(status) > 200 * count(*)` and a group's `avg(status) > 200` were believed at a tie. | Ties were sought between the bare aggregates. | The sum is moved by one step. In a group that takes 30 rows, and an average so large that chance hardly explains the tie. | `aSumAgainstAMultipleOfTheCount` |
| Two filtered counts of a group tied. | Their conditions had to be written alike. | One range may imply another. Or both have all of 30 or more rows. | `aTieOfTwoFilteredCountsInEachGroup` |
| A column that a filter makes unique was scaled. | The survey of keys had no filters. | A second one has them. It refuses only if no value repeats, since a narrow filter thins any groups. | `aColumnThatAFilterMakesUnique` |
| So was a window over copies of one row. | Its check counted rows. | It compares keys. | `aWindowOfAUniqueColumnWhoseRowsAreRepeated` |
| A row that a lateral side picks by an estimate had an interval of no width. | Its columns passed for exact. | They are estimates, with open sides. | `aRowThatALateralSidePicksByAnEstimate` |
| `HAVING sum(x) > c * count(*)` and bars on intervals listed groups by luck. | Only a number against a bar was judged. | The lead of one side over the other is judged against zero, and intervals as seconds. | `norDoTheirSums`, `equalAveragesDoNotPassABarByLuck` |
| A well-filled first group by `rank()` or `WITH TIES` was refused. | It was not known what a rank is by. | A rank of all the groups by a count of keys excuses lone keys, as a `LIMIT` does. | `andSoIsTheFirstByRank`, `andTheFirstWithItsTies` |
| `ts = (SELECT ts … ORDER BY ts DESC LIMIT 1)` counted 100 for 1, and `id > (SELECT max(id) - 10 …)` 100 for 10. | The floor of 5 sampled rows held only beside a bare `min` or `max`. | It holds beside any value of one sampled row, and beyond any bar that moves with an extreme. | `rowsThatASampledRowPicksAreJudgedAsThoseAtAMaximum` |

**Cost.** A filtered listing that shows a group of one sampled row, or whose rows a join may repeat, pays for one more survey. It was not timed.
`HAVING sum(spend) > max(budget)` is refused unless the query shows that the group fixes `budget`, as `max(budget) < 100` was. So is a comparison of two maxima of one group, and `max(name) LIKE …`.
Rows near an extreme, as in the last hour before `max(ts)`, are refused if fewer than 5 are sampled.

Each panel of `bench/` was asked with three analysts' filters at 10% and 1%, on a real cluster with 400,000 rows a table. These were refused:

| folder | queries | before | after |
| --- | --- | --- | --- |
| `corpus` | 600 | 9, or 1.3% by weight | 11, or 1.6% by weight |
| `second-corpus` | 240 | 12 | 12 |
| `third-corpus` | 240 | 7 | 7 |

The two new ones are `biggest_movers` and `top_domains_series`, each under one analyst's filters, by the second survey of keys.

**Left**, beside what [the fifth pass](checks-of-samples-fifth-pass.md) took up.

- Lone values beside several frequent ones are scaled (`theTailOfAListOfFrequentAndUniqueValues`). Setting all frequent values aside, if 100 lone rows remain, mended the test. But it refused `top_paths` of `bench/corpus` every time, which passes the limit of 2%, so it was undone.
- Fewer lone rows than the surveys ask for are scaled (`aFewRowsThatAFilterMakesUnique`), and so are those of a series over time. They look like the thin groups of a fair panel.
- The check of luck is statistical. The third pass's 13 of 50 equal shares were not run again.
- [Distinct counts of groups](94-biased-estimates-and-narrow-intervals.md) are as they were.
