# The automatic rate answers no running total from a sample

**Found by** an independent tester (a model).

**How it showed.** `sum(count(*)) OVER (ORDER BY day)` reads the source or is refused. So do `stddev`, sums over groups and counts over `unnest`. 0.4.0 used samples.

**Cause.** These have no bounds, and an open interval is never good enough.

**Fix.** Open. Each needs bounds of its own; none has been tried.

**Cost.** An analyst who cannot read the source must set a fixed rate for them.

**Test.** `AutomaticRateTest.aRunningTotalIsAnsweredFromASample`, a `@KnownBug`.
