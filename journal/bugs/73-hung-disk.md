# A server whose disk hung was worse than a dead one

**Found by** an independent tester (a model), on real processes.

**How it showed.** A follower's disk hung. Another was restarted, waited for its report for ever, and the tablet stopped. Or a leader's disk hung with a state record
unsynced, so it could neither send nor hand over, and nobody stood against it. Both times `/health` gave 200, and killing the server healed the tablet.

**Cause.** Beats speak for every group and said nothing of the disk. Everything that goes on without a member waits for it to be silent.

**Fix.** Once a write of the log has taken 5 s, the node sends its peers nothing until that write ends. To them it is a paused node. Its `/health` gives 503, and a tablet server
tells the controllers, who count it as silent since the write began, and so rebuild its replicas elsewhere. The controllers' own group falls silent in the same way.

**Considered.** Halting the node. A stall of storage that all the servers share would then end them all.

**Cost.** If all disks stall for over 5 s, each group holds an election afterwards. One new field in the servers' reports.

**Test.** `SlowAndHungTest`, `HungDiskTest`.
