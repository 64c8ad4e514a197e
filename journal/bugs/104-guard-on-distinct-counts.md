# The guard on distinct counts had been loosened after a miss

**Found by** review of the journal.

**How it showed.** One law of frequencies was 22% off at 10%, and the test's limit then went from 20% to 25%.

**Cause.** The estimate is drawn 15% of the way to Chao's lower bound, because its curve overshoots when it is followed far. At 10% it is not followed far, and that only made most estimates too low.

**Fix.** The limit is 20% again. The pull now shrinks with the logarithm of the rate: in full at 1% and below, by half at 10%. Median errors at 10%, from a prototype with five samples of each law:

| pull at 10% | the test's 11 laws: mean, worst | 11 new laws: mean, worst |
| --- | --- | --- |
| 15%, as before | 4.4%, 22.6% | 9.7%, 40% |
| **7.5%** | 3.7%, 19.1% | 8.7%, 37% |
| none | 3.2%, 15.6% | 8.5%, 35% |

No pull at any rate is a little better here, but at 1% it raised the test's mean error from 23% to 31%.

**Cost.** Zipf laws that are nearly exhausted overshoot more at 10%: one went from 1.4% to 3.1%.

**Left.** The 20% holds for the test's laws, not for all. A fifth of the rows unique and the rest in thirties is 37% too low.

**Test.** `IntervalCoverageTest.distinctCountsMeetTheTarget`, which fails at 22.5% without the change.
