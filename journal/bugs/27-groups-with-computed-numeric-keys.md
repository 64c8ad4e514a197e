# Rounds lost groups whose key is a computed numeric

**Found by** an independent tester (a model).

**How it showed.** On a sample of over 20,000 rows, `GROUP BY ln(price) HAVING count(*) >= 20` gave 310 of 3,000 groups. Top lists by such keys had distinct
counts of 0 and NULL percentiles.

**Cause.** Later rounds ask for groups again with `key IN (…)`. A numeric from `ln`, `log`, `exp` or `power` is a double, which is grouped by all its bits but
compared by 15 digits. So most keys matched nothing.

**Fix.** `GroupKeys.canIdentify` no longer accepts such a key, so these groups are fetched in one round. The other user of such lists, `BindSides`, never had keys
that are doubles.

**Rejected on paper.** Comparing the keys as `float8`. That keeps the rounds, but a list of doubles is one more thing that both executors must read alike.

**Cost.** A top list by such a key brings all its groups to the gateway, and its distinct counts and percentiles are merged there. Not measured.

**Test.** `GeneratedPanelsTest.roundsLoseNoGroupWithAComputedKey`. 25 of its 45 panels gave wrong rows before.
