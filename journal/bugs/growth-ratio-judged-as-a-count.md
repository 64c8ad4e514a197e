# Under `best`, a growth ratio was judged as a count

**Found by** an independent tester (a model).

**How it showed.** Once one host grew sixtyfold, `count(*) / lag(count(*))` of 40 others was shown with errors near 100%, from 0.51 to 1.86 for 1.

**Cause.** A quotient was a share unless its divisor had an aggregate of its own group, so any window passed for a grand total. A share is judged by its column's largest.

**Fix.** `Figures.isWholeOf` names the divisors that make a share. Any other makes a ratio, as does a correlated subquery's. It costs nothing.

**Test.** The section `ratios` of `EstimatesGateTest`.
