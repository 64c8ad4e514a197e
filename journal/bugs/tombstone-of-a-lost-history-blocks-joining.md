# A tombstone of a lost history keeps the other replicas from joining

**Found by** the simulator, in seed 54003351 at 16e8ca10.

**How it showed.** After a restore, a tablet stayed `moving` for good. Its learner logged that it had to catch up "with []".

**Cause.** t1 had removed its replica on the word of a lost history, whose members at index 413 left it out. Its tombstone reported those members to everyone.
A replica does not join while it has heard of later members than its log has, and the live history had something else at 413.

**Fix.** Such members no longer count once this log has committed past their index, and another member's log of the same history reaches it too.

**What failed.** The first try left out the other member. A lone replica of the lost history then joined on the word of two tombstones of the live one, and
`aReplicaGivesWayToLaterVotersThatItNeverKnew` stuck. That showed a second fault. A replica that has joined inquires once a second, and sends no beats to voters that its log does not name.
They fenced it after a second of silence, and so dropped every inquiry. A replica that has met another history now inquires every 200 ms. That part has no test of its own.

**Test.** `OneDeadOneRestartedTest.aTombstoneOfALostHistoryKeepsNoReplicaFromJoining`.
