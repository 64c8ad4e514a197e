# With one replica, `move_tablet` failed though it moved the tablet

**Found by** an independent tester (a model): `22023`, "already holds tablet", ten times of ten.

**Cause.** In mid-move a tablet has one voter too many. The test for that compared with 3, and not with `controller.tablet_replicas`. Such a move was also never settled after a change of the controllers' leader.

**Fix.** One more than the setting counts too. Any number above the setting would not do: lowering it would then strip the tablets that have three.

**Cost.** None.

**Test.** `SingleReplicaTest`.
