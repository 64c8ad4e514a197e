# Any LIMIT lifted the scan limit

**Found by** an independent tester (a model).

**How it showed.** With a scan limit of 5 tablets, an analyst who could not lift it read all 40 of a table, by `LIMIT 1000000000000` in a subquery or by a deep `OFFSET`.

**Cause.** The reader of whole rows took any limit for a sign that the scan would stop early.

**Fix.** A read with a limit answers for the tablets that it has come to, as partial queries already did. Paging past the limit now needs `allow_large_scans`, or a condition on the key.

**Test.** `QueryFaultsTest.aLimitAllowsOnlyAScanThatReallyStopsEarly`.
