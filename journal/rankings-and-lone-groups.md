# Rankings, lone groups and supports

**The problem.** An independent tester (a model) asked a 1% sample of 100 equal hosts for the biggest movers and got −1,600 for 0, and for the worst hosts and got 17.5% for 4%.
Neither had a notice. Every check asked whether groups were *thin*, and these had 50 sampled rows each. The notice about few rows counted a group's rows too, so a figure that
rested on one error among a thousand rows had none. And one sampled row was shown as 100 for a true 1 wherever a survey of the table's keys did not happen to apply.

## Luck of a ranking

| option | why not, or why |
| --- | --- |
| Test listings as aggregates of groups were: six halves, and the spread of all the groups near the winner less their noise | Shards could no longer cut a top list, and the gateway would run it seven times. On the leaders alone the spread is too small, and their mean too high. |
| The bounds of the sort key | They need tails and a survey, and say nothing of how many rivals there are. |
| **Stein's identity:** the winners' noise adds up to the density of groups at the cut, times their variance | It needs only the groups near the cut, so 12 to 30 runners-up are fetched. It is a sum over groups, with no second pass. |

The variance comes from the delta method on sums (`Noise`), through projections, joins and sums of groups. Slopes are taken numerically, so no function needs a rule.
Percentiles use their own bounds. What cannot be written out, such as `lag` or `stddev`, still falls back to halves.

A prototype drew 50 samples of each law. Cells give the winners' true bias, and how many were refused at bandwidths of 1, **0.7** and 0.5 standard errors:

| law | first 1 | first 3 | first 20 |
| --- | --- | --- | --- |
| 100 equal counts of 50 | 36%: 50, 50, 49 | 33%: 50, 50, 49 | 20%: 0, 0, 4 |
| 100 equal counts of 1,000 | 7%: 0, 0, 0 | 7%: 0, 0, 0 | 4%: 0, 0, 0 |
| 1,000 equal counts of 5 | 180%: 50, 50, 50 | 153%: 50, 50, 50 | 121%: 19, 50, 50 |
| Zipf, 2,000 rows | 0%: 0, 0, 2 | 3%: 0, 0, 0 | 6%: 0, 0, 0 |
| rates of 4% in 500 rows | 55%: 50, 50, 49 | 52%: 50, 50, 50 | 31%: 28, 50, 50 |
| five hosts at 50% among 95 at 4% | 16%: 3, 6, 12 | 9%: 0, 0, 0 | 25%: 0, 1, 23 |
| real changes, of 30% | 6%: 8, 8, 10 | 2%: 1, 1, 2 | 5%: 0, 0, 0 |

Wrong guesses: counting the best loser in its own density, and allowing each place one row instead of two, refused a fair first of 100 Zipf rows 32 times in 100, against 6 now. Letting a precise winner owe as much luck as a noisy loser refused
fair lists. Sixty runners-up made the rounds of a ratio ship more rows than a small table has.

On real processes, 189 top lists (7 figures, 3 laws, 3 rates, 1 to 10 places) were compared with the same groups on the source. No constant was fitted to them.

| the figures are off by | lists | refused before | refused now |
| --- | --- | --- | --- |
| over 30% | 82 | 0 | 73 |
| 10 to 30% | 38 | 0 | 13 |
| under 10% | 69 | 0 | 1 |

The same estimate then replaced the older one for `max`, `min` and aggregates of top lists, at a lower tolerance. `BiasTest` hardly moved: 15 of 879 biased runs are answered before and after,
30 of 912 safe ones on well-filled groups are refused before and after, and on other groups 630 of 1,128 against 627. At 12% in place of 9%, the sum of two equal leaders passed 15% too high.

**Cost.** Runners-up make the rounds ship more. On the test table a first place by count ships 130 rows in place of 10, and two places by a ratio went from about 100 of 2,323 rows to 1,470 with 30 runners-up,
so small lists now take fewer, which brings that under half. It grows with the places and the shards, not with the table. A top list of under 1,000 places runs its last step twice, and one by a sum or an average adds a sum of squares to its read. A `max` of averages and a `HAVING` on one need no six halves for their noise now. None of it was timed.

## Lone groups

Good and Turing's rule gives the true size of the groups that were seen r times, from the number seen r + 1 times. It is read from the answer's own first rows, or from a top list's leaders, and replaced the survey of keys and its second read.

| rule | of 3,000 panels of `bench/corpus` at true rates, refused |
| --- | --- |
| before | 57 |
| every listing by its own groups, and luck | 236 |
| a series over time counts as one group | 127 |
| **and the tail of a top list is spared if it makes under a fifth of the total** | 69, but 910 other panels failed or were stale in that run, so it is an undercount. `top_paths` fell from 32 to 4. |

A sparse series is not selected: it shows its gaps, and any stretch of it adds up fairly. Once and twice were not enough: a floor or a top list on a column of pairs shows only lucky pairs, so triples are counted too.
Groups that are made of the key still have all their groups tested under a cut by a sum, since one unsampled key may outweigh them.

**Lost with the survey.** It knew a unique column from the table, so it refused even one or two such groups, and a few beside large ones. One or two are refused again, since an answer of only lone groups is now refused however few they are. Under eight beside larger groups look like a rare status beside a common one, and nothing in the answer can tell. So a small survey came back (`KeySurvey`), but only for answers that rest on one to seven lone groups.
It applies the same rule to the key's values in the whole table, on √(1,000 × rows) rows, since pairs grow with the square of the share. It also works the other way: one lone group of a column that repeats is answered again.
A review found that a grand total beside three lone groups hid them too, so each branch of a union and each grouping set is judged by itself.

**The spared tail** still showed 100 for 1 where a column has a few common values and is otherwise unique. Three ways out were weighed.

| option | why not, or why |
| --- | --- |
| End the list before its lone places | The answer would no longer be exact over the sample, and tools that hide notices would show a short list as complete. |
| Refuse whenever the leaders' pairs are few | That is the rule with 127 refusals above. It takes every Zipf tail for a unique one, since 30 runners-up cannot tell them apart. |
| **Ask the survey whenever an answer shows a lone group** | It refuses only where the table's own rare values are unique. A gateway keeps a large survey's counts for five minutes, so repeats do not pay for it. |

The survey of a large sample sees a small share of it, so there it still misses a unique tail that has values of middling size beside it.

## Supports and distinct counts

Both are *companions*: whole numbers that a pass over the rewritten query carries beside the figures, so no rule of the rewrite knows of them. A sum or an average gains a count of its non-zero values in the read,
and a shown scalar subquery is read twice. Neither was timed. A distinct count that has no value seen only once is not extrapolated, so it is no longer refused for its wide high bound.
