# Audits skipped generated columns

**Found by** an independent tester (a model), by reading. No wrong value was seen.

**Cause.** The source stores no values for them, so the comparison left them out.

**Fix.** The audit computes them from the source's key, and compares those with what the sample stores.

**Cost.** Audits of such tables evaluate the expressions for each row. That was not timed.

**Test.** `RowComparisonTest`.
