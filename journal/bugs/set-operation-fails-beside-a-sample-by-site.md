# A set operation failed with `XX000` once its table had a sample by site

**Found by** an independent tester (a model), on real processes.

**How it showed.** `count(*)` over a `UNION` of URLs threw `NoSuchElementException`.

**Cause.** Equal URLs have equal hosts, so the planner offered to read both branches by host. The result has no column with the host, which each such plan must have.

**Fix.** That plan is offered only if the result keeps the site. The query is otherwise read from the sample of rows.

**Cost.** None.

**Test.** `AwkwardPanelsTest.allTheRowsGiveTheSourcesAnswerAndHalfOfThemSomeAnswer`, and `SameAsSourceTest` for `SET_OPERATIONS`.
