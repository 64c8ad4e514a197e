# The automatic rate judged a figure without bounds as if it were a count

**Found by** an independent tester (a model).

**How it showed.** A sum over a grouped view, a running total and a deviation read 1%, and were up to 181% off. A percentile across sites was 25% off.

**Cause.** A figure without an interval was given the error of a count of its rows. If the tails were missing, one side of an interval stood for both. An interval also counted by half of its width, though outliers put nearly all of that on one side.

**Fix.** The error is the longer side, and an open side is infinite. The refusal names the missing bound's cause where that is known.

**Cost.** These now read the source or are refused: deviations and correlations, most aggregates of estimates, rows that `unnest` or a join repeats, and sums and means of values that no numeric column tracks, such as `avg(length(url))`.

**Test.** `AutomaticAccuracyTest.whatSamplesCanSeldomBoundIsRefusedOrRight`.
