# Top groups of an expression of the key were scaled

**Found by** an independent tester (a model), who retested the fix that judges only the groups that are shown.

**How it showed.** At 1%, `SELECT id / 2, count(*) … GROUP BY 1 ORDER BY 2 DESC LIMIT 5` gave counts of 200 for groups of 2. Before that fix it was refused.

**Cause.** The test passed if half of the shown groups had a second sampled key. A sort or a filter by the count picks just those that have one by luck.

**Fix.** Where nearly all groups have one sampled key, half of those that are shown must have 10.

**Cost.** A top list of true groups with 2 to 9 sampled keys, among many groups of one, is refused again.

**Test.** `MisleadingEstimatesTest.groupsThatHaveASecondKeyByLuckAreRefused`.
