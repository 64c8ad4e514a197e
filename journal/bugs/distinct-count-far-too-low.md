# A distinct count of common and single values was far too low

**Found by** an independent tester (a model).

**How it showed.** A group had 440 for 5,857.

**Cause.** The estimate lay at the low end of bounds that were under 16 times apart.

**Fix.** A count is also withheld if ten values were seen once and its high bound is over eight times as large. Of 4,000 simulated samples, those shown over four times off fell from 30 to 7.

**Tried.** A limit of four left 3, and withheld nearly twice as many good counts.

**Cost.** 8% of the counts that were within 25% are now NULL or refused.

**Test.** `GroupedDistinctCountsTest.aCountThatMayBeFarTooLowIsNull`.

**Since 0.6,** [one rule](../exact-or-refused.md#extrapolated-figures-at-a-fixed-rate) replaces these thresholds.
