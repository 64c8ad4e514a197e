# The automatic rate failed on a series that ends at an estimate

**Found by** an independent tester (a model).

**How it showed.** `generate_series(1, count(*) / 100000)` failed with `XX000`.

**Cause.** A call that returns a set has its elements' type, so `AddGauges` measured it as a number.

**Fix.** Its arguments are measured.

**Cost.** None known.

**Test.** `AutomaticRateTest.aSeriesIsJudgedByTheEstimateThatEndsIt`.
