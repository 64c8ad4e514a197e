# A table that was recalled from a restore never expired

**Found by** an independent tester (a model).

**How it showed.** Controllers came back from a copy that was made during a restore. The table served, but its `ttl` never ran, and the lag was 0. By reading, its `TRUNCATE` had no fence either.

**Cause.** The controllers recalled its name, and kept the mark of an unfinished table.

**Fix.** The mark follows the newer definition, as the columns do.

**Cost.** None.

**Test.** `ForgottenRestoreTest`.
