# A batch that waits for a dead tablet holds other connections' writes

**Found by** an independent tester (a model), on real processes. The fix of [the order of lists](46-later-write-overtakes-a-list.md) caused it. It is open.

**How it showed.** One connection sent an upsert to a tablet without a majority and then one to a healthy key, and got `40003` after 3 s. Another connection's upsert of that key took 29 s.
In Java, with a timeout of 2 s, a put behind 15 such lists took 29 s.

**Cause.** A list takes a place in line for all its keys, and a gateway's connections share one client. A cancelled list leaves only when its first write ends, and each deadline starts at its write's turn.

**Not fixed.** No fix was tried. A cancelled write should leave its line at once, and a deadline should count from the call. The order stays, since without it a later write was lost.

**Test.** None.
