# A restored leader's report was turned down once, and never heard again

**Found by** the simulator, when another change shifted the timing of `DeadHistoryTest`.

**How it showed.** A tablet whose servers had come back from old copies was `unavailable`, and its `detail` did not say that it had gone back in time.

**Cause.** Its new leader reported before the former leader's server had said that it had restarted. That report was outranked, and servers report only what changes.

**Fix.** When the report that outranked it is forgotten, the controllers ask its sender for a full report.

**Cost.** At most one more full report after a restart.

**Test.** `DeadHistoryTest.aParentFromBeforeItsSplitNeitherFeedsNorServesTheKeysOfItsChild` failed without it, at the timing that it had then.
