# A cancel or a gateway's death left a generated column unchecked

**Found by** an independent tester (a model). The gateway's death was a known issue.

**How it showed.** An unfit key was written during `ADD COLUMN … GENERATED`, which was then cancelled. The column stayed, and read NULL for that key.

**Cause.** The deciding scan came after the column was added, and only the statement could take the column back.

**Fix.** The scan comes first, behind a [key check](failed-add-column-erases-writes.md). A statement that dies leaves at most that check. Every gateway ends the checks of its own finished statements, and of gateways that are down (`KeyChecks`).

**Cost.** After a gateway's death, unfit keys are refused until the controllers count it as down, or until it is back if there is no other.

**Tests.** `CheckedKeysTest.aCancelOnceKeysAreRefusedLeavesNoColumnUnchecked`, `KeyChecksTest.theCheckOfAGatewayThatIsDownEndsAndCannotPass`.
