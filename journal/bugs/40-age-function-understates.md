# `minitable_age_ms()` understated an answer's age

**Found by** an earlier check, after which the manual excused it. An independent tester (a model) showed its size.

**How it showed.** Under `on_stale = 'mark'`, the function said 221 ms of an answer that was 10 s old. BI tools hide the notice, so this is all that they see.

**Cause.** The function became a constant once the samples were read, before the gateway's last step.

**Fix.** `AgeUses` finds the result's columns that are made of these functions and constants alone, also through subqueries, sorts and limits. They are computed when
the first row is sent. A use that the last step itself needs cannot know how long that step takes. It gets a bound, 250 ms above the age. If the step outlasts
the bound, the query is run again with a larger one, at most twice, and then refused.

**Rejected on paper.** The bound for every use. It is one mechanism less, but every age would be overstated, and every slow query that shows its age would run twice.

**Cost.** An age in a condition or an aggregate is overstated by up to 250 ms. Such a query with a slow last step runs twice, and its age is overstated by about half of that step.

**Test.** `AnswerAgeTest.theAgeFunctionCountsTheLastStep`, whose three cases failed before.
