# New checks of samples refused fair queries, and let wrong ones pass

**Found by** an independent tester (a model), who ran the same queries before and after those checks. The first four rows are regressions.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A top list by a sum over `greatest(id, 20000)` missed its leader, one unsampled key. It had been refused. | Lone keys were excused under any cut by size, but one key's sum can be anything. | The excuse needs a count of rows that no join repeats, so that one key has at most 1. | `butNotWhereOneKeyMayOutweighIt` |
| `GROUP BY flag` was refused if one sampled row had the flag. | Without the commonest value, 1 row of 1 was "over 90%". | NULL and the commonest value are set aside only if ten rows remain. | `oneRareRowIsNoUniqueColumn` |
| `sqrt(t - n) < 5` raised `2201F` where `n = t`. `HAVING sum(b) / count(*) FILTER (…) > 10` was refused. | A check computed the expression with one more row, or on half the sample. | `Domains` makes the check's copy NULL outside the domain of a division, root, logarithm, power, `asin` or `acos`. | `aTieRaisesNoErrorThatTheQueryDoesNot` |
| `min(extract(dow FROM ts))` by day, `max(day) = 3` under `WHERE day = 3` and `max(CASE … 'Y' ELSE 'N' END) = 'Y'` were refused. | They were not known to be beyond one more row's reach. | `TimeSpans` knows what a span fixes, an equality with a constant fixes a column, and a `CASE` of constants has a last value. | `aDecisionThatNoneWouldTurnIsAnswered` |
| `max(CASE … 2 ELSE 1 END) = 1` said that all is fine. | Any maximum of 1 was taken for a flag's. | The same list of values. | `aDecisionThatAnUnsampledRowWouldTurnIsRefused` |
| Two uses of a `WITH` query saw different values of `random()`. | Bounds were shared only if two uses asked for them. | One is enough. | `usesAgreeIfOnlyOneHasBounds` |
| A unique column was scaled under `DISTINCT`, a second grouping, or beside a month. | Those had no survey of keys. | Keys are followed down through groupings. A series surveys its other keys. | `aFewGroupsOfAUniqueColumn` |
| Equal averages passed a bar by luck under `OR`, `NOT`, or beside a floor on `minitable_sample_rows()`. | Only whole conditions were judged. The floor dropped the groups from the halves, so they seemed to have no noise. | Each comparison is judged among the groups that it decides, and before that floor. | `equalAveragesDoNotPassABarByLuck` |
| The survey of keys failed an answered query with `54000`. | It also reads rows that the query leaves out. | The answer stands without that survey. | `aLimitThatOnlyTheSurveyOfKeysMeetsFailsNoQuery` |

Each of these tests had cases that failed before its fix. `theSurveyOfKeysShipsEachValueOnceFromEachShard` limits the survey's traffic.

**Cost.** A series over time with another key and a thin group now pays for a survey, and is refused if that key hardly repeats in the sample. The survey also ships groups with a NULL key. Neither was timed.
A fair cut by rank or `WITH TIES` beside many lone keys was refused again.

**Left at the time.** The [fourth pass](checks-of-samples-fourth-pass.md) mended that and the cases whose tests are in brackets, and says what is left now.

- An extreme is believed against an estimate (`aMaximumAgainstAnAverage`) or another table's column, and through `abs`, `LIKE` or a `CASE` that gives a count. So are `max(ts) < c` for the span that holds `c`, and `max(x) = 1` for any plain column.
- `sum(status) > 200 * count(*)` is believed at a tie (`aSumAgainstAMultipleOfTheCount`).
- A column is scaled if only the query's filter makes it unique (`aColumnThatAFilterMakesUnique`), if it is joined to another table's text, or if its survey meets a limit.
- Luck at a bar is not judged for `sum(x) > c * count(*)` (`norDoTheirSums`) or for intervals. It also missed 13 of 50 equal shares that passed `avg(ok::int) < 0.88` at 1%.
- The survey ships whole keys. The tester measured 0.5 to 1.5 s for a panel grouped by a text of 7.7 kB, which had taken 0.02 to 0.1 s.

**A tiny sample.** `PromisesTest` had `GROUP BY tag % 3` refused while its table was nearly empty, since the survey's few rows all differed. It now takes ten lone rows, so a unique column is scaled in a smaller sample,
with the notice about few rows. `KeySurveyTest` shows it.
