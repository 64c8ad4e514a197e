# A restart and one lost disk just after a move blocked a tablet

**Found by** the simulator: seed 34000721, on a build just before 3b87c395.

**How it showed.** A move ended while its new voter was still being sent entries. Then all servers were killed, and one of those that had stayed lost its disk. The new voter waited for it, and only a force helped. No write was lost.

**Cause.** The old voter was removed once the new one answered, though it had not stored its own promotion. Its disk so said "learner", and a learner rejoins only if two members vouch for it. One was left.

**Fix.** The old voter stays until the other three have synced the promotion.

**Cost.** A move ends a sync later at most, unless a voter lags. Not measured.

**Left.** The new voter's disk shows the promotion as committed only with its next record. By reading, a kill within that one sync, together with a lost disk, still needs a force.

**Test.** `JustMovedTest`.
