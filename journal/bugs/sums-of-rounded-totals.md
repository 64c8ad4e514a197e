# Rounded totals of thin groups were added up unchecked

**Found by** an independent tester (a model).

**How it showed.** At 1%, `sum(total / 1048576)` over hosts gave 13,424 for 2,403, with no notice.

**Cause.** A division of integers, `round` and every cast counted as linear, so the result was a sum of totals, which needs no check. But a thin group's total is 0 or 100 times too large, and is rounded otherwise than the true one.

**Fix.** A total that has lost digits is marked, and a sum of such totals is checked for thin groups like any other aggregate of groups. Rounding that loses nothing, such as cents to two digits, is not marked.

**Cost.** At first a sum of finely rounded totals was refused too. Now [only what rounding can have changed](checks-of-samples-miss-and-overreach.md) is doubted.

**Test.** Four cases of `DerivedEstimatesTest.whatWouldMisleadIsRefused`, which failed before.
