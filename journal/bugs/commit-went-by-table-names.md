# A COMMIT dropped, emptied or filled whichever table had the name

**Found by** two independent testers (models).

**How it showed.** Two blocks that truncated and reloaded one table committed together. Both succeeded, and both loads stayed. A table that was renamed into place during a commit
was dropped, emptied or filled.

**Cause.** The gateway compared ids once, at the start. Its commands then named their tables, and it found a new table by its name. So did `CREATE TABLE AS`.

**Fix.** A block's commands carry the table's id and version, which the controllers check as they apply them. The answer has the new table's id, and the rows go to that.

**Cost.** Three new fields, under cluster version 0.5. Until an upgrade is finished only the gateway checks, just before each command, which leaves a short race.

**Tests.** `FailedCommitsTest.ofTwoReloadsThatCommitTogetherOneStays` and `aTableThatIsRenamedIntoPlaceDuringTheCommitIsLeftAlone`.
