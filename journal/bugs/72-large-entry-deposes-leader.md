# A merge's one large entry deposed each leader

**Found by** an independent tester (a model), on real processes.

**How it showed.** At 50 Mbit/s a connection, a merge of 3 MB never ended. There were 87 elections in two minutes, and the frozen keys stayed unavailable.

**Cause.** Beats wait behind a large batch on the same connection. The followers heard nothing for over 0.7 s and elected another leader, so the entry arrived in an old term. Any large write could do the same.

**Fix.** From a large batch until its round has come back, the sender also sends pulses on the bulk connection (`Pulses`). A pulse says only that the node lives. It confirms no read and closes no time.

**Considered.** Beats on a connection of their own would overtake the messages that they speak for. Cutting a batch into pieces could lose the last ones each time, when the connection's buffer is full.

**Cost.** About seven tiny messages a second to a peer, only while batches of over 256 kB are on their way.

**Left.** A replica that has not joined must [fetch](repeats-filled-slow-links.md) an entry within a minute. By arithmetic the largest so needs about 2 Mbit/s.

**Test.** `SlowAndHungTest.anEntryThatTakesSecondsToArriveDeposesNobody`. The virtual network now has a limit on bandwidth for it.
