# A reload left its table empty

**Found by** an independent tester (a model), on real processes.

**How it showed.** `TRUNCATE t; COPY t` gave `40003` beside an `ALTER`, or after its gateway had paused, and neither the old rows nor the new were left.

**Cause.** The commit took any `40001` for a rival's `ALTER`, and then ran the truncation by itself.

**Fix.** That code is gone: a query string commits as a block does, whole or not at all. [Transactions take locks](../transaction-locks.md), so the `ALTER` waits.

**Test.** `ImplicitTransactionsTest.aReloadKeepsItsRowsBesideAnAlteration`.
