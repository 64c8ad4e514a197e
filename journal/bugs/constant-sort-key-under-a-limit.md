# A constant sort key under a limit failed internally

**Found by** review.

**How it showed.** `(SELECT 0 FROM t ORDER BY 1 LIMIT 1)` gave `XX000`, on the source too.

**Cause.** The rules for limits took the first sort key for a column.

**Fix.** `Estimator` drops leading constants from the order.

**Cost.** None known.

**Test.** `UnsettledTest.aConstantSortKeyDecidesNothing`.
