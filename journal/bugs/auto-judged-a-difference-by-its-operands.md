# The automatic rate judged a difference by its operands

**Found by** an independent tester (a model).

**How it showed.** `count(*) - lag(count(*)) OVER (…)` gave 1,570 for -141, with no notice of error.

**Cause.** `Figures` took arithmetic over a `lag`, a `max` or a `CASE` with a threshold for formatting.

**Fix.** Such arithmetic is a figure, and so is any number or interval that is computed from times, but for a list of calls that keep the error's share. A list of the dangerous calls had missed `age`, which gave -738 s for 1.7 s. Where bounds cannot follow it they are open, so its margin is infinite.

**Cost.** These queries read the source or are refused, even if the result is far from zero.

**Test.** `AutomaticRateTest.aDifferenceIsNotJudgedByItsOperands` and `arithmeticWithAnExactMaximumIsJudgedByItsOwnBounds`, and `AbsentFiguresTest.neitherAFalseFloorNorADifferenceOfIntervalsPasses`.
