# An estimate passed for exact inside a lateral join

**Found by** an independent tester (a model).

**How it showed.** Counts that `LATERAL (VALUES …)` turned into rows had intervals of no width, such as [0, 0] for 2, and `v = 0` was answered. So had `LATERAL (SELECT sum(price * pages) FROM prices)`.

**Cause.** `VALUES` dropped the meanings of its cells. And a column from outside a subquery kept its meaning only if it was an estimate for each row.

**Fix.** Every estimate stays one inside a subquery, a lateral side and `VALUES`. What is computed there from an outer estimate has NULL bounds.

**Cost.** None that is known.

A lateral side that only picks a small table's rows by an estimate was [mended later](checks-of-samples-fourth-pass.md).

**Test.** In `DerivedEstimatesTest`, two refused cases and three with open bounds failed before.
