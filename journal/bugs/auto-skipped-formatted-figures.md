# The automatic rate never judged a formatted figure

**Found by** an independent tester (a model).

**How it showed.** `pg_size_pretty(sum(bytes))` read the smallest sample, and gave 16 GB for 35. So did figures in JSON, in arrays and in the condition of a `CASE`.

**Cause.** Only columns of a numeric type were measured, and an answer without one had an error of zero.

**Fix.** `Figures` finds the estimates in any expression. `AddGauges` measures each where it is last a number, and carries that up through subqueries, joins, unions, lists and windows. Estimates that order or filter the rows count too. What cannot be followed has an infinite error.

**Tried.** The greatest margin of the operands, as that of a maximum of estimates. The check for drift refused it, since a margin grows on half of the sample.

**Cost.** A figure that passes through `DISTINCT`, a `UNION` without `ALL` or the key of a group cannot be followed, so it reads the source or is refused.

**Test.** `AutomaticRateTest.aFigureTakesTheSameSampleHoweverItIsFormatted`, and the formatted families of `AutomaticAccuracyTest`.
