# A sample was joined to a table that lacked writes below the watermark

**Found by** an independent tester (a model), once: during an upsert of 30,000 rows a join showed 20,480, though all had a `_commit_ts` at or below its watermark. The cause comes from reading.

**Cause.** A table without samples has no watermark. So after reading it, the gateway asked its tablets when they had last changed. That read is linearizable, but leaves out entries that are stamped and not yet committed. Nor did anything keep a tablet with a slow clock from stamping a later write below the watermark.

**Fix.** The question carries the watermark. A tablet whose time is below it first logs an entry that raises its time, behind all that is in flight. A snapshot that is older than the watermark is checked in the same way.

**Cost.** A join to an idle table without samples waits for one entry in each of its tablets, unless a recent query has raised their time enough. The fix works after `finish_upgrade`.

**Test.** `PinTest.noWriteFallsAtOrBelowTheTimestampToWhichAVersionIsComplete`. The gateway's side has no test of its own.
