# One dead server and a clean restart blocked the child of an old split

**Found by** the simulator (seed 14054778 at eb8409f4), and traced and shown on real processes by an independent tester (a model).

**How it showed.** A server missed a split, and came back while another was paused. All became healthy. Much later that other died, the first was restarted, and the child waited for an operator.

**Cause.** The child's replica announced itself as incarnation 2, which a member stored. It then learned that it was the first, and joined as number 1 without the paused member.
Its next start had to take 3. A member vouches only for the number right after the disk's, so it could not.

**Fix.** An incarnation never changes to number 1 once it exists. A first one with another number keeps it, and joins as soon as one voter has stored it, so that no old
copy of its disk can take the same. Without another voter it could do nothing anyway. The wait of a second for the last reports is gone.

`IncarnationsTest.noOldCopyIsTrustedAfterALifeThatLearnedLateThatItWasTheFirst` had such a replica join while cut off from both others. It is now cut off from one. Its checks are the same. The old scenario stands beside it, and joins only after the cut.

**Cost.** Such a replica joins a round trip later. Stored replicas that are in the bad state leave it when they next start with all members up, as they do in an upgrade.

**Test.** `OneDeadOneRestartedTest.aChildThatJoinedWithoutOneFounderCanRestartWithoutItLater`.
