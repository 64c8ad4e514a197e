# `controller.force_recovery` worked a second time

**Found by** an independent tester (a model). The setting was left in place, and that controller was later started from an old copy while the others were well. It was forced again.

**Cause.** The value names the node and its members' index, which the old copy has again.

**Fix.** The controller first asks the others, and is not forced if one has later members, or has brought it up to date meanwhile. It waits up to 5 s for those that are silent.

That left an old copy that reached neither of them. Its folder cannot tell that from the first force, or from the remedy for forced controllers that are lost. But every tablet server remembers the force.
So the value now also names the last force that this controller or a tablet server knows. The old value no longer fits, and the status gives a new one for the remedy.

**Cost.** A force takes 5 s longer while another controller, or every tablet server, is down. A controller without a leader asks each tablet server once a second.

**Left.** An old copy that reaches no node which has heard of the force is forced again. It then cannot be told from the first time.

**Test.** `RestartedControllersTest.aSettingThatWasLeftInPlaceDoesNotForceAnOldCopyAgain`, and `…ThatIsAlone`, which was expected to fail.
