# The automatic rate lent one answer's precision to others

**Found by** an independent tester (a model).

**How it showed.** After a query of a calm day, sums of other days were up to 222% off. After 200 updates a panel stayed on 1%, up to 77% off. Neither had a warning.

**Cause.** A trial measured a shape once. Later answers, with other constants or on changed rows, were judged by their numbers of sampled rows alone, which show nothing of outliers.

**Fix.** There are no trials. A sample is asked the query with a hidden gauge for each figure (`GaugedQuery`), and the rows that are judged are the rows that are sent. `RateChoices` remembers only which read to try first.

**Rejected.** A trial before each plain run would read every sample twice. The two would also need one watermark, which a busy queue makes stale and a changing dimension makes unreadable.

**Cost.** Every refresh under `auto` computes bounds, and one with a sum or a mean is planned anew with its tails. A panel that ends at the source asks the largest sample first. A profile of a repeated sum shows no one hot spot: its tail's 4,000 rows are fed, surveyed, listed and decoded at each refresh.

Together with the stricter rules of the other fixes to `auto`, it refuses much more. This is `bench/questions/run --pages 1000000`, once each, with large scans refused:

| | useful | far off | refused |
| --- | --- | --- | --- |
| 0.4.0 | 54 | 3 | 43 |
| with these fixes | 26 | 2 | 72 |

**Test.** `AutomaticAccuracyTest`, whose panels move from calm days to wild ones, and its `aPanelIsJudgedAnewWhenItsValuesChangeAndItsRowsDoNot`.
