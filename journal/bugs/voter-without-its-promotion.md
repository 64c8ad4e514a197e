# A restart and one lost disk just after a move blocked a tablet

**Found by** the simulator: seed 34000721, on a build just before 3b87c395.

**How it showed.** A move ended while its new voter was still being sent entries. Then all servers were killed, and one of those that had stayed lost its disk. The new voter waited for it, and only a force helped. No write was lost.

**Cause.** The old voter was removed once the new one answered, though it had not stored its own promotion. Its disk so said "learner", and a learner rejoins only if two members vouch for it. One was left.

**Fix.** The old voter stays until the other three have synced the promotion.

Review found that too little, and a staged run confirmed it. A disk shows an entry as committed only with its next record, so a kill within that one sync, together with a lost disk, still needed a force.
Now a new voter stores its state when it learns of the commit, and answers nothing until that is synced. The old voter stays until the new one has said that it applied the promotion.

**What failed.** Waiting also when the old voter is dead. That kept four voters, who need all the other three, after a replaced controller had become healthy, and `ControllersTest` lost the next one then.

**Considered.** Counting a replica as a voter once its disk has the promotion, committed or not. But the same process can still rejoin as a new learner then, without the one member that would later vouch for it.

**Cost.** A move ends a heartbeat and two syncs later, unless a voter lags. Not measured.

**Test.** `JustMovedTest`, at both instants.
