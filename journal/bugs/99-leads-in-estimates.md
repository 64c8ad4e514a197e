# Leads in estimates

**Found by** independent testers (models), who had no time to follow them, and by review. Each was tried on real processes, unless its row says otherwise.

## Reproduced and mended

| how it showed | cause and fix | test |
| --- | --- | --- |
| `HAVING avg(v) > 560` listed 28 of 100 groups at 1%, where the source has 2. | The groups had about 10 sampled rows each, so the check of thin groups found too few. `Rivals` now draws the groups near the bar together by what their noise explains, and refuses if most of those that passed, and at least four, then fall short. | `MisleadingEstimatesTest.equalAveragesDoNotPassABarByLuck`, whose 3 cases failed before |
| `NOT IN` the top three by `rank()` named a language that the source has among them. | Only a `LIMIT` needed its places filled. [Now a rank does too](41-sample-says-there-are-no-errors.md). | `RareRowsTest` |

The first makes such a listing read its sample in four parts, and repeat its last step seven times. That was not timed. A few groups can still pass by luck, as in any listing, and a bar under `OR` has only the check of thin groups.

## No longer shown

| lead | verdict |
| --- | --- |
| `HAVING avg(x) > c` over thin groups is unguarded. | It is refused, listed or counted, and under `OR` too. |
| `SELECT e, e … GROUP BY ROLLUP (1, 2)` gives `(e, e)` for the middle set. | It gives `(e, NULL)`, on the source and on a sample. |
| A numeric that overflows `::int` gives `22P02`. | It gives `22003`, in rows and in aggregates. |
| `NOT IN` a top list with a `LIMIT`, and a subquery of groups that `IS NULL`, report absence. | Both are refused. |
| `SET TRANSACTION ISOLATION LEVEL` is accepted after a block's first query. | It fails with `25001`. |
| `percentile_disc` of a quotient has 15 digits, perhaps with no notice. | It has its notice. |

## Still so

| lead | verdict |
| --- | --- |
| `TABLESAMPLE BERNOULLI (0)` sends no watermark. | It reads no table, and has no rows at any watermark. |
| Biased queries over groups are answered. | [Fewer are](94-biased-estimates-and-narrow-intervals.md). The manual has today's rates. |
| Safe queries are refused, and the manual gave only the rate for well-filled groups. | It now gives the rate for the others too. A sample of thin groups looks the same whether the query is safe or not. |
| Distinct counts can be far off. | [Those of groups still can](94-biased-estimates-and-narrow-intervals.md), and that file says why. |
| Intervals can be too narrow. | At a fixed watermark that is [mended](94-biased-estimates-and-narrow-intervals.md). A small group with far more than its share of over 4,000 outliers, and an outlier that is written in the 30 s of a new scan, follow from how tails are kept. They were not reproduced, and `docs/accuracy.md` lists both. |

## Not followed

Gateway kills, several users, samples of millions of rows and tails under splits, which were listed as untried and name no fault.
