# Exact, bounded or refused

**The problem.** Four kinds of answer were wrong, with at most a notice, and BI tools hide notices. Each had been patched shape by shape. This page has the one rule that replaced each set of shapes, and what it costs.

**How the cost was counted.** With [the gate](estimates-gate.md), and with the panels of the fourth to seventh corpus: a million rows each, 489 queries, by the panels' weights, with large scans refused.
They ran once before and once after, at a fixed 20%, and under `auto` with samples of 20% and 99%. The 99% stands in for the noise of a far larger table.

| corpora | 0.5.0 | 0.6 |
| --- | --- | --- |
| refused at 20% | 6.4% | 6.4%, the same 47 queries |
| NULL cells at 20%, of 91,001 | 2,621 | 3,707 |
| refused under `auto` | 47.5% | 50.1% |

Of the 13 new refusals under `auto`, ten are lists of the latest rows or the like, and two show a maximum. The last had an error of 5.5%, and was not traced to any of these rules.

## Lists and extremes under `auto`

A histogram that a tool computes from rows showed a tenth of the pages, and a tile showed 6.2 MB as the largest of 14.3. The largest sample had been the last resort for these too.

**The rule.** What is no estimate is exact or refused. A list is refused as it is planned, so it reads no sample. Two kinds are exact on a sample: any `n` rows for a `LIMIT n` without an order, and an extreme that equals its column's limit.
That deleted the four kinds of `Precision`, the warning, and the separate refusal for saved results.

- **Rejected: refusing only the extremes that are shown or sorted by.** That needs an analysis of uses, and `HAVING max(status) >= 500` drops groups just as silently. The simple rule loses settled tests such as `max(ms) < 500`. No panel of the corpora was lost that way.
- **A wrong first cut.** It refused whatever had the notice about lists. That refused an array of groups' sums, which is a breakdown, and passed `array_agg` of groups' keys, which had no such notice.
- **Found on the way.** Only the first 1,000 rows had been computed when a `LIMIT` was judged, so a larger one never counted as filled.
- **Cost.** One of the hundred questions, a list of the most clicked pages, went from far off to refused in all six draws. A query with a `max` now asks for its column's limits, which scans the table once.

## Picks among groups

"May lack groups" had been one flag for a relation, kept by its count of sampled rows. A join kept the left side's flag, a calendar cleared it, and any sum passed for a size.

**The rule.** Each `GROUP BY` lacks groups until a floor on its own size shows otherwise. A left join that has one row for each of its groups turns the lack into a blank, which becomes a lack again once its columns pick rows.
A figure is a size only if it is made of one group's own totals. The first groups by key now take the same probe as a top list by a mean, in place of a notice.

**Cost.** No question and no panel was newly refused. It had been feared that refusing would fail "every panel of the last 30 days", but these corpora pick their days with `WHERE`. A panel that uses `ORDER BY day DESC LIMIT 30` does need a floor.
Proving its first key by the column's limit was not tried.

## A slow source

One stopped read was remembered for five minutes, for all users, and reported as a miss of `max_error`. A list was never remembered, so it scanned for 10 s at each refresh.

| option | verdict |
| --- | --- |
| Remember it for each user | That user is still refused for five minutes, and 300 users scan 300 times. |
| A short fixed pause | It is too long after a hiccup, and too short for a scan that will never end in time. |
| **No pause after one failure, and then 4, 16 and 30 times the wasted time** | Vain scans come to take about 3% of the time. Reads that overlap count once, or one slow moment would count for every open dashboard. |

These were weighed by reasoning, and only the last was built.

## Values that are not finite

A `NaN` was seen if its column's tail was followed, or under `auto` in a list of eight functions. Now each stored float that a sum is computed from is asked for its tail.
If that has such a value and is not run through the query, the bound is open. The list of functions is gone.

**Cost.** At a fixed rate, the bounds of a logarithm now wait for a tail. They are open even if a condition leaves the row out. Following those tails too would mend that, and was not built. Nothing in the benchmarks changed.

## Extrapolated figures at a fixed rate

Tables whose distinct counts differ severalfold give the same sample, and so do tables with and without a giant site. **The rule:** without its bounds, such a figure is shown only if they lie within twofold of it.

Distinct counts were simulated from the formulas alone, on 3,000 tables for each rate: equal, Zipf, lognormal and Pareto frequencies, and unique values beside common ones. *Good* is within 25%.

| shown if | at 1%: off twofold; good ones kept | at 10% |
| --- | --- | --- |
| the old thresholds of 16 and 8 | 8.4%; 56% | 2.9%; 100% |
| within twofold | 1.4%; 4% | none; 52% |
| **that, or no value was seen only once** | 2.1%; 20% | 0.4%; 62% |
| that, or under ten were | 11.1%; 29% | 2.7%; 68% |
| the chosen rule, but the high bound without its allowance for unseen rare values | 2.2%; 21% | 0.4%; 65% |
| the chosen rule, but the high bound within fourfold | 2.1%; 24% | 1.0%; 80% |

The rule alone would refuse `count(DISTINCT status)`, whose high bound allows for hundreds of rare values. The old exemption for a handful of values looked harmless, and is the worst line.
**The price is high:** at 1%, most good counts need their bounds beside them. The corpora hide that, since they ran at 20%, and few of their counts are of the whole table. The last line is the one to try if users mind.

**Totals across sites.** The rule replaced two probes, for a sampled giant and for unsampled ones. Of 100 totals over five skewed laws, 51 had been answered and 10 were over 50% off. Now 5 are answered, and none is.
It withheld counts of hosts behind `EXCEPT` or `DISTINCT ON`, since their bounds take a large site for many rows. So beyond such a step, a total to which no sampled site adds more than one counts as one of sites.

A table without a sample of rows has no high bound, so it loses all its bare totals. Letting those pass was rejected, since nothing else shows a giant there. A total whose rows the sample of rows cannot evaluate is lost too.
On the hundred questions at 10%, 1.8 far-off answers a draw became refusals, 1.3 useful ones did, and 1.2 useful ones got NULL cells. Such a total now waits for tails, and its plan is not kept. That was not timed.

**Near ties.** An aggregate of groups has no bounds, so the rule is applied to the number of groups beyond a threshold, each moved by two standard errors. It replaced three thresholds on crowds, and now covers `<` too.

| 2,880 runs on near ties, seed 53 | answered | over 30% off | off twofold | safe runs on full groups that are refused |
| --- | --- | --- | --- | --- |
| before | 2,247 | 23 | 9 | 5.6% |
| after | 2,210 | 17 | 5 | 5.9% |

The five are thresholds on the winners of a top list, which lead by luck. A median of tied groups can still be 14% off, which is within the rule. So its `@KnownBug` became a test that it is not far off, and the manual gives these rates as a limit.
