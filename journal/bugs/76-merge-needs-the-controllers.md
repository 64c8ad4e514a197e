# A merge took keys down for as long as the controllers were away

**Found by** review, and shown on real processes by an independent tester (a model).

**How it showed.** The controllers were paused between a merge's freeze and its absorption. The frozen keys took no read or write until they resumed, though writes should not need them. Merges start by themselves.

**Cause.** Only the controllers told the left tablet to absorb, and a freeze is never undone. If the halves shared no server, clients also needed the controllers to find the merged tablet.

**Fix.** The order to freeze names the left tablet. A second after the freeze, its leader asks that tablet itself, until it answers (`AbsorptionRequest`). It then gives clients the route from the answer.
A leader also refuses to absorb a tablet that it knows a force has given up.

**Considered.** Storing the left tablet with the freeze, so that any replica could ask. One that returned after a force could then have its old rows absorbed in place of the successor's.

**Cost.** One new field in the order. Nothing is stored.

**Left.** If that leader is lost too, or the left tablet splits just then, the keys wait for the controllers.

**Test.** `MergeSideEffectsTest.theFrozenKeysTakeWritesThoughTheControllersStopAfterTheFreeze`.
