# A cancelled merge stopped halfway

**Found by** an independent tester (a model), on real processes.

**How it showed.** `merge_tablet` of a 50 MB tablet timed out after a second. Two tablets stayed, with a boundary that nobody had chosen.

**Cause.** A large tablet merges a part at a time, and only the caller's repeated requests began the next part.

**Fix.** Once it has begun, the controllers' leader goes on by itself. An operator's later split among those keys ends that, so the merge cannot undo it.

**Cost.** None.

**What is left.** Only that leader knows of it. If it changes after the caller has left, the rest stays a sound tablet, until the call is repeated or it merges by itself.
A command that was still waiting to begin is [withdrawn](02-given-up-command-lands-later.md) on purpose.

**Test.** `GivenUpPlacementTest.aMergeOfSeveralPartsIsFinished`.
