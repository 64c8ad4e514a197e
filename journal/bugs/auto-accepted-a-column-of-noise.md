# The automatic rate accepted a column that was mostly noise

**Found by** review.

**How it showed.** One large count let thirty rough ones pass on the largest sample. 0.4.0 refused that.

**Cause.** The change to gauges dropped the limit on a column's median error, and loosened its test.

**Fix.** `FigureErrors` has the limit again. The median is of the larger half of the figures, up to ten; 0.4.0 took the larger half of the first 20 rows.

**Cost.** Such breakdowns are refused again where the source cannot be read.

**Test.** `AutomaticRateTest.theLargestSampleAnswersIfTheHeadlineOfEveryColumnMeetsTheErrorAndNoneIsMostlyNoise`.
