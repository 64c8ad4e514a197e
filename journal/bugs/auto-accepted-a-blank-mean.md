# The automatic rate accepted a mean of no sampled rows

**Found by** an independent tester (a model).

**How it showed.** A listed group's `avg(ms) FILTER (…)` was NULL for 228.

**Cause.** A blank figure counted only if its column had no other.

**Fix.** A blank mean, ratio or percentile has an infinite error. One that an outer join pads still passes: its gauge looks like that of the first row of a `lag`.

**Cost.** A panel with a mean that is NULL in the source too reads the source or is refused.

**Test.** `AutomaticRateTest.aMeanOfNoSampledRowsIsNotGoodEnough`, and a `@KnownBug` beside it for the join.
