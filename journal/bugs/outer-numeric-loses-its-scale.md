# A numeric lost its digits as an outer column

**Found by** an independent tester (a model).

**How it showed.** `SELECT (SELECT x::text) FROM (SELECT coalesce(amount, 0) x FROM pr) q` gave `0.00` for `0`, also in JSON and in conditions. An outer quotient was a
double, so comparing it with an equal one gave `22003`.

**Cause.** The search for a recipe looks only below an operator, and an outer column is not there. `LostScales` visited a subquery before the rows around it, so it did not refuse either.

**Fix.** `OuterDigits` visits an operator's inputs first. It adds the recipe or the scale of each outer numeric as a column, and marks the uses inside the subquery with it. Both the
rewrites and `LostScales` walk the tree that way.

**Cost.** Not measured. Inside a subquery, a comparison with an outer quotient or average works out exact digits for each row, since nothing there bounds the double's error.

**Test.** `OuterRowsTest.anOuterNumericKeepsItsDigits` and `theTextOfAnOuterNumericThatHasLostItsScaleIsRefused`.
