# `round(stddev(x / 60.0), 1)` failed with `42883`

**Found by** review, in a set of dashboards that had not been seen before.

**How it showed.** On a sample the query failed with "function round(double precision, integer) does not exist".

**Cause.** The merged deviation was a `float8`, bound to a column of type `numeric`. A later rewrite put it in that column's place.

**Fix.** The merged value has its aggregate's type. `PlanChecker` demands that of every projected column, in every plan that the tests run.

**Cost.** None.

**Test.** `AwkwardPanelsTest.allTheRowsGiveTheSourcesAnswerAndHalfOfThemSomeAnswer`, and `SameAsSourceTest`.
