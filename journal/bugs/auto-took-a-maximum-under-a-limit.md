# The automatic rate took a maximum from the smallest sample

**Found by** an independent tester (a model).

**How it showed.** With an outer `LIMIT 3`, a subquery's `max` gave 344,680 for 378,864,781.

**Cause.** `Precision` took the query for a request for any three rows, and overlooked the subqueries of its select list.

**Fix.** Such a request has one scan in all.

**Cost.** A limited list of rows whose select list reads another table now goes to the source, like other lists.

**Test.** `AutomaticRateTest.aMaximumReadsTheSourceUnderAnOuterLimit`.
