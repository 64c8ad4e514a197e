# A test of the automatic rate waited for a lucky answer

**Found by** CI, where `MainJobTest` failed once in its wait for five answers from the 10% sample.

**How it showed.** A run that printed each answer's origin failed in the same way. Of 2,700 answers in three minutes, three came from the 10% sample and the rest from the source.

**Cause.** The test was wrong. With its seed, the three analysts filter on rare types and languages, which leave a 10% sample of 30,000 rows next to nothing. The source was the right choice.
Only one hourly series came near the limit of 50%, and it got there or not by the minute of the hour and the order of the writes.

**Fix.** The test has seven analysts, with the same seed and the same demands. Two of the new ones count HTML pages by language, which 10% answers at every refresh. A failure now prints the counts.

**Cost.** None.

**Test.** `MainJobTest.answersAtTheAutomaticRateAreExactOnSamplesAndSourceAlike`.
