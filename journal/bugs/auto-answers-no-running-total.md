# The automatic rate refused figures that a sample can bound

**Found by** an independent tester (a model).

**How it showed.** Running totals, `stddev` and sums over a grouped view read the source or were refused. Useful answers on `bench/questions` had fallen from 54 to 26 of 100.

**Cause.** These had no bounds, and an open interval is never good enough.

**Fix.** A sum of groups has the bounds of the same total over their rows, and a running total those of a `Subtotal`. `Spread` bounds deviations. Arrays of percentiles, means of equal values, sums of flags in rare groups, and joins whose copies fall into different groups are measured too. An answer is judged as long as the gateway's spare memory holds it, not only up to 16 MB.

**Left.** On a million pages this took useful answers from 25 to 27, in one run each. Of the 71 refused, 6 are refused at a fixed 10% too. There, 47 others have a figure in their first 20 rows that is over 5% off its own size. The other 18 were within 5%, but 13 have wider intervals and 5 have none. Nothing tracks the outliers of lengths, JSON numbers or `unnest`, and moving averages and arithmetic on `lag` depend on which groups are missing.

**Cost.** A sum of groups with bounds aggregates its rows a second time.

**Test.** `AutomaticRateTest.whatASampleCanBoundIsAnsweredByOne` and `aLongAnswerIsJudgedWhileThereIsMemoryForIt`, and `AutomaticAccuracyTest.intervalsHold`.
