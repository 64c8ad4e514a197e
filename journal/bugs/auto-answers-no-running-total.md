# The automatic rate refused figures that a sample can bound

**Found by** an independent tester (a model).

**How it showed.** Running totals, `stddev` and sums over a grouped view read the source or were refused. Useful answers on `bench/questions` had fallen from 54 to 26 of 100.

**Cause.** These had no bounds, and an open interval is never good enough.

**Fix.** A sum of groups has the bounds of the same total over their rows, and a running total those of a `Subtotal`. `Spread` bounds deviations. Arrays of percentiles, means of equal values, sums of flags in rare groups, and joins whose copies fall into different groups are measured too. An answer is judged as long as the gateway's spare memory holds it, not only up to 16 MB.

**Left.** On a million pages this took useful answers from 25 to 27, in one run each. Of the 71 refused, 6 are refused at a fixed 10% too. There, 47 others have a figure in their first 20 rows that is over 5% off its own size. The other 18 were within 5%, but 13 have wider intervals and 5 have none. 
**A second pass** took that to 29, and the panels of `bench/` that a 30% sample answers within 20% from 130 to 134 of 343.

- A value that no tail tracks is bounded as if five unseen rows lay at the limit that its columns give it. That suits ages and amounts times a dimension's price. A length's limit is the size of a key or a row, so its mean needs very many sampled rows.
- Groups by the elements of an array have bounds unless a sampled row is in one of them twice. That counts distinct keys, which is dear. An unsampled array [defeated it](unsampled-row-repeats-an-element.md), so it is now only for arrays that the query keeps short.
- A moving sum or average has bounds if its groups are consecutive, and a condition on the key accounts for its short first frames.

The new bounds sent `TimeGrids` round a cycle of renamed columns, which gave `54001`. It now follows each definition once.

Still open are JSON numbers, which nothing limits, and arithmetic on `lag`. Most other refusals are of intervals that are truly wider than `max_error`. At 10%, which is what the benchmark calls useful, 40 are useful and 3 far off.

**Cost.** A sum of groups with bounds aggregates its rows a second time.

**Test.** `AutomaticRateTest.whatASampleCanBoundIsAnsweredByOne`, `whatOnlyLooksLikeThatIsNot` and `aLongAnswerIsJudgedWhileThereIsMemoryForIt`, and `AutomaticAccuracyTest.intervalsHold`.
