# A commit was answered before its timestamp

**Found by** seed 70116 at c549259d, one of 120 that ran after watermarks [became younger](../offered-watermarks.md).

**How it showed.** An answer gave its age as 17 ms, and lacked a commit that had been acknowledged 34 ms earlier.

**Cause.** A coordinator answers once the commit's timestamp has come, and judged that by the tablets' times. Those stood at a floor 25 ms ahead of the clock, as they can after a restart or an election, since floors are stored 75 ms ahead.
The step that raised the floor in this seed was not traced. The rule was older than the offers, but an older watermark and a looser clock had left more slack.

**Fix.** A tablet's answer says how far its time is ahead of the clock, if that is more than the clock's error and less than what makes the clock leap. The coordinator waits that out too.

**Cost.** A commit can take up to 100 ms longer just after such a jump.

**Test.** `CoordinatorTest.norDoesItComeEarlyWhileTheTabletsTimeIsAheadOfTheClock`, which `PlantedCommitBugTest` shows to fail without it.
