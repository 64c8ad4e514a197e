# A write to a truncated table ended in doubt, though it could not be applied

**Found by** CI on a busy machine: `JavaClientTest.aTableThatIsGoneTakesNoWrites` got `40003` in place of `42P01`.

**Cause.** The leader of a sealed tablet still put writes in its log, to refuse them when they were applied. The controllers destroy such replicas at once, so the entry might never be committed.
That was found by reading, and then staged. The failed run's own messages were not kept.

**Fix and cost.** The leader refuses them before it proposes. No cost.

**Test.** `SealedWritesTest`.
