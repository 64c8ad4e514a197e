# One gate for the bounds that a figure may have

**The problem.** A figure passed unless some rule stopped it. Halves of the sample served every figure that had a marker and no aggregate on a list of amounts, and the twofold check applied only to rows that had been added up site by site.
An independent tester (a model) found five forms that fell between those rules. Forms that were then written for the gate found more: windows across sites, sums of intervals, joins and series that repeat one row, and stored numbers that pass through JSON.

**The rule.** Each aggregate and window is declared with its `Exposure`: what the unsampled part of the source can do to it. `AllowedBounds` lets a figure take halves only if every one that it is computed from has an exposure that halves can see. One that nobody declared passes nothing.
The twofold check goes by the same exposure, so a total across sites that has no bounds is unbounded.

| option | verdict |
| --- | --- |
| A guard for each of the five forms | The other forms would have stayed. |
| No halves for any amount, or any repeated row | It would end the last hole, below. But halves gain `best` 6 of its 60 useful answers ([measured earlier](intervals-from-halves.md)), most of them of these kinds, and the gate demands 130 such intervals of each draw. |
| No halves if a stored number reaches the amount, even through JSON | The gate builds JSON from a stored column. So that passes if the column's limits are within ten times its typical large value. |
| NULL for every total under `ROLLUP` or beside a percentile | Safe, but it takes right answers from even tables. Instead `SiteBySite` makes a branch of a union for each of up to eight sets, and a percentile gets an aggregation of its own. |
| `count(DISTINCT host)` refused wherever it decides, as other distinct counts are | Built. It refused `HAVING count(DISTINCT host) >= 50` on each of three draws, because some small domain is always unbounded. Now such a count is NULL where it is shown, and conditions have their own checks. |
| A quotient is a share only if its divisor is the same in all rows | A share within a partition is at most 1 too, so that is kept if the divisor adds up the dividend's own column. |

**Measured.** On three draws of `bench/questions`, `auto` has 31, 32 and 32 useful answers and `best` 58, 61 and 61, before and after. The far-off ones of `best` went from 2, 2 and 0 to 2, 1 and 0.
On three draws of the gate's hard tables, the old code broke over 30 limits. The new breaks none on eight.

**Left.**

- One unsampled giant among JSON numbers, or one row that repeats an element, still misleads `best`. The sample is the same with and without that row, and the source keeps tails only of stored columns. So the choice is between the second option above and tails of expressions, which tablets would have to find by a scan for each new one.
- At a fixed rate, a mean of groups misses those without a sampled row. Two groups of 20,000 rows give the same sample with and without a third of one row, which lowers their mean by a third. The automatic rate refuses all such means unless they have a floor. At a fixed rate that rule would refuse the gate's fair cases, such as the mean of 24 well-filled groups. It was not built.
- At a fixed rate, a percentile of rows across sites is shown with only a notice.

`UnseenRowsTest` has the first two as known bugs.
