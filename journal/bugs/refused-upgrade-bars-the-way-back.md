# A refused finish_upgrade had barred the way back

**Found by** an independent tester (a model).

**How it showed.** A node stopped just before the call, which gave the usual `55000`. Every node that was then started on 0.4 refused its folder.

**Cause.** A node counts as up for 3 s. The first step was logged in that time, and the next look at the nodes threw the same error as one before it would.

**Fix.** After that step an obstacle gives `40003`, and the message says that no node can go back.

**Cost.** None.

**Test.** `UpgradeRefusalTest`, of the error alone. The tester's script now stops where it expects `55000`.
