# `lost_after` could be later than a lost write

**Found by** the simulator, in one seed of 149, and by review of [that seed's mend](../simulating-commits.md).

**How it showed.** After a rollback across more than four elections or merges, an operator who replayed from `lost_after` could miss writes.

**Cause.** A sample replica listed four branches. If the fork was not among them, it guessed.

**Fix.** It lists 64, as tablets and controllers do. Beyond those it gives the end of the tablet's first branch, or 0, which are certainly early enough. The guess is deleted.

**What lost.** Keeping every second, fourth and eighth old branch would be smaller. But a branch ends where the next listed one begins, so a fork would pass for a replica that is only behind.

**Cost.** A shard's file of lineages, which each fold writes, has up to 64 branches for each tablet and not four. It was not timed. Until a shard of 0.6 has heard that many, it may give too early a time.

**Test.** `WitnessTest.aLossNeverBeginsAfterItsForkHoweverManyBranchesFollowedThat`.
