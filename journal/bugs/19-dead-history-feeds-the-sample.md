# A tablet's former servers fed the sample a dead history

**Found by** an independent tester (a model), on real processes.

**How it showed.** A tablet moved to three other servers and took 500 more rows. While those were paused, the former three started from copies from before
the move. A quarter of the sample reads gave 1,000 of 1,500 rows as fresh, and `minitable.lost_writes` listed a loss that never was. A parent from before its
split made the samples of its child's keys fork and refill without end.

**Cause.** The old copies are a whole Raft group, and elect a leader. Sample replicas and the controllers' witness followed whichever lineage they heard last.
Nothing compared the sender with the directory. A replica that was deleted also handed in its lineage, whose new, empty branch counted as lost writes.

**Fix.**

- Each new leader asks the controllers, who answer after a read barrier (`LeaderChecks`, `Succession`). Until it is confirmed it neither forwards nor reports its lineage.
- It is superseded if the directory has a later record of any of its keys, and some voter of that record has it or has not said. It then refuses reads, writes and commands too.
- If all those voters say that they lack it, the tablet really has gone back. It is confirmed, and the loss is reported as before.
- Superseded leaders ask again each second, and all others every 30 s, since restored controllers learn late what they forgot.
- A replica's recollection leaves out its last branches if no row changed in them.

**Considered.** Checking only when a sample replica sees a fork. One that was away during the move sees none, and would take the dead history.

**Cost.** A new leader forwards one round trip to the controllers later (not measured). While the controllers are down its changes wait, and if that outlasts the
change log the samples get a snapshot of its keys. One new call between nodes. No stored format changes.

**Left.** Old copies that cannot reach the controllers still serve a client that has their route and is cut off with them.

**Test.** `DeadHistoryTest`.
