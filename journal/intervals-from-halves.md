# Intervals from halves of the sample

**The problem.** A dozen of the hundred questions were refused at any size of table, because no formula has an interval for their shape: counts by `unnest`, means of JSON numbers, shares of distinct sites. Each earlier remedy had been a rule for one shape.

**The rule.** Wherever the rewrite has no formula, it leaves one marker. Under `best`, a query with such a marker is also run on the six halves that four parts of the hash make. A figure's margin is 3.18 times the root mean square of its distances from the whole.
The checks of bias already split reads that way, so shards, plans and messages did not change. It gains 6 useful answers on each of two draws, and one that is far off on one of them.

| option | verdict |
| --- | --- |
| Inside the plan, so that `minitable_low` has it at a fixed rate too | Not built. It needs a join of each operator's rows to six copies of themselves, and it would hand out intervals that are blind to outliers as if they were the others. |
| Halves wherever an interval is open | Most open sides are open for a reason that halves cannot see: too few rows for a percentile, a `NaN`, or a tail that has not come. Hence the marker. |
| Eight or sixteen parts | Not built. Margins would be a quarter to a third narrower, but each group's state would be two to four times as large, in every check of bias too. |
| Under `auto` too | Its promise covers outliers. The shapes that have none, such as ratios of counts by `lag`, seldom come within 5% at three degrees of freedom. This was judged by reading. |
| **The answer's own rows, at the last resort of `best`** | A row that some half lacks, as the last of a top list may be, is blank. |

**Measured,** by the gate at 43355bda: these intervals hold 95.3% of the time, of 3,696 on 24 draws, and all were closed. Its eased judges show what each limit is for, on three draws:

| planted | breaks |
| --- | --- |
| the normal quantile in place of Student's | 86.1% hold |
| halves for sums and means of stored columns, in place of their tails | 6.1% of all figures miss 25%, against 0.2% |
| halves for aggregates of groups that may be absent | 3.7% of the panels are far off, against 1.9% |

**What it replaces: nothing.** The aim was to delete the rules for moving averages, for groups by an `ARRAY[…]` and for arguments with limits, about 200 lines, so that the module would not grow. But those rules carry the tails' allowance for outliers, and serve `auto` and
`minitable_low`. The second line above is what halves do in their place. So they stay, and `estimate` grew by about 320 lines, about half for the markers and half to trace figures to cells. They can go once outliers are in the estimate itself, as with samples that are drawn by size.

**A weaker promise.** Under `best`, a mean of JSON numbers or a count by a stored array's elements is now shown, and one unsampled giant makes it wrong without a sign. `auto` still refuses those.

**Failed.** A mean of JSON numbers over a sample by site was given the marker too, and gained nothing, so that was taken out. Totals across sites, a count behind `INTERSECT` among them, are still refused.

**Cost.** The final step runs seven more times, on four times the groups, at each rate that is tried. That was not timed. Queries without a marker pay nothing.
