# Nobody was elected while a sync took 200 ms

**Found by** an independent tester (a model), on real processes.

**How it showed.** With 200 ms added to each sync, a leader that was in place went on, but a split or a restart left the tablet `unavailable` until the disks were fast again.

**Cause.** A vote takes two to four syncs. After 150 to 400 ms the candidate began a new pre-vote, which replaced a ballot that still waited, and it ignored the votes that came later.
With slower disks a new leader also stepped down before the first acknowledgement, and leaders handed over to followers that were as slow.

**Fix.**

- A candidate counts the votes of its term until someone has won or the term has ended. Pre-votes replace neither ballots nor votes.
- No replica stands while its messages wait for its disk, nor for two to four times as long afterwards.
- Beats say that a disk is slow. A leader waits for such a voter, and does not hand over to it.

**Tried.** Counting late votes alone elected a leader, but three candidates split the vote for up to 15 terms, and in 5 of 150 simulated runs a second election made a write end with an unknown outcome. No acknowledged write was lost.
With the pause it took at most 4 terms, and 1 of 600 runs met a second election. Those runs had syncs of up to 0.4, 0.8, 2 and 4 s.

**Cost.** Nothing changes while syncs take under two ticks. One new field in the beat.

**Test.** `SlowAndHungTest.slowDisksElectALeaderAfterASplitAndAfterADeath`.
