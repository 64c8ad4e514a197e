# Large writes to a dead tablet held up all others

**Found by** review.

**How it showed.** While some large statements waited for a tablet without a majority, other writes through that gateway waited too.

**Cause.** They kept the client's 64 MB for pending writes, and the gateway's memory for changes. `SendWindows` let more of them in, since they were stuck.

**Fix.** One user's large writes to one table take no more of that memory than they leave free. The client has room for all of it, and 64 MB more for small writes.

**Cost.** One user's load of one table has half as much memory. Speed was not measured.

**Test.** `SendWindowsTest.oneUsersWritesToADeadTabletLeaveHalfOfTheMemoryAndHoldUpNobodyElse`.
