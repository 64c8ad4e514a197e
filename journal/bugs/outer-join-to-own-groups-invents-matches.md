# An outer join to a sample's own groups invented matches

**Found by** an independent tester (a model), on real processes.

**How it showed.** "The top ten hosts, and the rest" listed eleven hosts on a 100% sample, and thirteen at 10%.

**Cause.** The side that shards join has the rows of each half of the sample that the checks compare. A key that only a half has is padded for the whole sample with a row of NULLs. That row must keep its key, and the query read the key's column.

**Fix.** Such a side has its keys in columns of their own, which the query cannot name. A padded row then equals an unmatched one in every column that the query sees.

**Not chosen.** Separate reads for the answer and for the checks. They would scan the sample twice. Each joined row already carries the variants that lack it, and the answer takes only its own.

**Cost.** A side is one column wider if the query uses its key.

**Test.** `AwkwardPanelsTest.allTheRowsGiveTheSourcesAnswerAndHalfOfThemSomeAnswer`, and `SameAsSourceTest` for `OWN_GROUPS`.
