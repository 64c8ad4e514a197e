# Voters that went back elect a leader of the lost history, and then refuse its snapshot

**Found by** the simulator, in seed 55000023 at 2b2010a3, and in seed 54001567 at 16e8ca10.

**How it showed.** A tablet had moved from t3 to t4. Then its old servers were restored to before that, and committed again.
The tablet was listed as `ready` or `degraded`, but two of its replicas never caught up, and no force was advised.

**Cause.** t4 knew that most voters were of another history. It stayed, since it had seen a later move and a force would prefer it. But it also went on
standing for election, and its log was the more complete. The voters that elected it take nothing from another history, and do not give way to one voter of three.

**Fix.** A replica that is outvoted and stays begins a new incarnation. That cannot join on the word of another history, so it neither leads nor votes.
The others then go on if the controllers went back with them. If not, the tablet is `unavailable`, and its `detail` gives the force.
Refusing the vote was the other option. A request for a vote does not say what the candidate has committed, so that needed a new field.

**Cost.** None measured. It adds nothing to the path of a write.

**Test.** `TwoHistoriesTest.aTabletGoesOnThoughOnlyAServerThatItHadMovedToHasTheLostHistory`. Both ends of the fix were seen: that test, and seed 54001567 with its force.
