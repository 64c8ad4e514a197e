# A cancelled merge stopped halfway

**Found by** an independent tester (a model), on real processes.

**How it showed.** `merge_tablet` of a 50 MB tablet timed out after a second. Two tablets stayed, with a boundary that nobody had chosen.

**Cause.** A large tablet merges a part at a time, and only the caller's repeated requests began the next part.

**Fix.** Once it has begun, it is an [order](merge-beside-a-split-is-made-twice.md) in the controllers' state, and any leader of theirs goes on with it. At first only the leader that began it knew of it.
It passes over boundaries that are pinned, so it cannot undo an operator's later split.

**Cost.** One log entry.

A command that was still waiting to begin is [withdrawn](02-given-up-command-lands-later.md) on purpose.

**Test.** `GivenUpPlacementTest.aMergeOfSeveralPartsIsFinished` and `alsoByTheNextLeaderOfTheControllers`.
