# A move from a node that does not exist reported success

**Found by** an independent tester (a model), as a lead.

**Cause.** If the target held the tablet already, the move counted as done, since its source held nothing.

**Fix and cost.** Such a call now fails with `42704` when it first arrives. A repeated one whose source has since been forgotten is still done.

**Test.** `TabletPlacementTest.impossibleCommandsAreRefused`.
