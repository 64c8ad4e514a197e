# `controller.force_recovery` worked a second time

**Found by** an independent tester (a model). The setting was left in place, and that controller was later started from an old copy while the others were well. It was forced again.

**Cause.** The value names the node and its members' index, which the old copy has again.

**Fix.** The controller first asks the others, and is not forced if one has later members, or has brought it up to date meanwhile. It waits up to 5 s for those that are silent.

**Cost.** A force takes 5 s longer while another controller is down.

**Left.** If both others stay out of reach, the old copy is forced. Nothing in its folder tells that from the first force, or from the remedy for forced controllers that are lost.

**Test.** `RestartedControllersTest.aSettingThatWasLeftInPlaceDoesNotForceAnOldCopyAgain`, and `…ThatIsAlone`, which is expected to fail.
