# The largest sample was judged by three figures of one column

**Found by** review. The manual owned up to it.

**How it showed.** Beside a good count, a column that was 25% uncertain passed at a `max_error` of 5%.

**Cause.** The rule had been eased after a run with too many refusals.

**Fix.** Every column is judged on the largest sample too. All that is eased there is which counts and sums are large: the three largest of each column.

**Cost.** More refusals where the source cannot be read.

**Test.** `AutomaticRateTest.theLargestSampleAnswersIfTheHeadlineOfEveryColumnMeetsTheError`. It replaces a test that demanded the old rule.
