# A percentage failed under the automatic rate with a division by zero

**Found by** an independent tester (a model).

**How it showed.** The share of errors in a rare language gave `22012` at every refresh, though the source and the 10% sample answered it.

**Cause.** The divisor was zero in the smallest sample, and only a refusal sent a query on to the next.

**Fix.** A data exception does that too. On the largest sample it becomes `0A000` with a hint, unless the source can be read.

**Cost.** A query that fails on the source as well reads each sample first.

**Test.** `AutomaticRateTest.aDivisorThatIsZeroOnASampleAloneFailsNoQuery`.
