# A member of a lost history passed for a follower, and overwrote acknowledged writes

**Found by** the simulator: seed 37000363 at 0ca639a0 showed a voter that had followed for 100 s with another history's log. It is mended in part.

**How it showed.** In a staged run, all of a tablet's servers went back in time, and the tablet went on. One server then got a later copy of its disk. It acknowledged new writes without storing them. When the leader crashed it won the election,
and the tablet returned to the lost history. That loss was listed.

**Cause.** Both histories had a leader of the same term, so their entries passed for the same, and the longer log won.

**Fix.** A leader counts no answer from a member that has applied more than its own log has, and begins a new term. The member then sees the difference, follows nobody, has its rows filed, and can win no election.

**Cost.** One election, only after such a restore. That member is out of service until it takes a snapshot.

**Left.** If the leader's log has outgrown the member's before they meet, nothing tells them apart, and the member serves the lost history's rows once it leads. A full fix needs entries that name their history, which changes the log's format, and was not tried.
Random jumps in terms would make it rare, but not where the log is trimmed. The seed itself failed because that member's ballots made a stray replica on another server, which stayed unhealthy. That was not staged, and may still happen.

**Test.** `TwoHistoriesTest`, whose second test is expected to fail.
