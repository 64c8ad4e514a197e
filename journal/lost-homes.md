# A commit whose home has lost its history

The rule for disasters is that a lost write is listed in `minitable.lost_writes` or in a force's notice. [Atomic commits](atomic-commits.md) broke it. A home that goes back to before its decision
aborts, so sound tablets drop their parts of an acknowledged commit. Only the home's own keys were listed. [forcing.md](../docs/internals/forcing.md#commits) describes the result.

## Telling a lost commit from a true abort

| option | |
| --- | --- |
| List a part if its hold's route names a forced tablet | The first rule. It missed rollbacks and splits. |
| List a part that hears "forgotten" | An alarm after every long outage, and none for a home that goes back before the deadline. |
| List a part whenever its home has a new leader | A home cannot tell a rollback from an election, so each election under load would list losses that never were. |
| Let the part wait until the controllers vouch for the home | They may learn of a rollback days later, from a replica that returns. And parts must end without them. |
| Set every dropped part aside | A file and a sync for each conflict of a one-round commit. |
| **The home says whether it is in doubt, the part is kept unlisted, and a sign lists it** | It costs nothing without an election. The signs may come late, as they do for [dropped writes](one-door.md), whose files expire by the same code. |

Each leader's entries carry a random branch id, and so do those after a restore from a memory snapshot. A part records the branch that held it. If the home decides on that branch, no other history can have decided first.
We first meant to compare the part's time with the start of the branch. But a hold lies ahead of the clock, and a restored server's branch may start at its old time.

The home's own part is not dropped by a decision in doubt. It waits to be told like the others, so there is one place where parts are set aside.

## The reverse case

A home can also lose an abort. A part asks, hears a sure abort and drops its rows. The home goes back, and the coordinator's late request commits. No doubt was ever raised.
So a home commits only on the branch that held its part. Of all histories that go on from a hold, just one can then commit.

The price is that an election, a move or a split of the home between hold and decision makes the commit start again. That span is one round trip, and after a crash the parts have mostly asked to abort anyway. How often it happens has not been measured.

## The sign of a force

The catalog lists forced tablets by id, without keys or times. Adding those would have touched every place that copies or recalls a table's descriptor. But a tablet already records the id of the tablet
in which its history began, splits pass that on, and ids rise. A history that is younger than the tablet in the hold's route comes from a force since the hold, or from a merge. So the table must also list an older tablet as forced.

A table that is dropped takes its forces with it, so a part that was down from the force to the drop was at first kept unlisted. Listing every part whose home's table is gone would raise an alarm when a `DROP` merely
races with a commit. The two cases differ only in the force, so the catalog now keeps the ids of the last 256 tables that were dropped after one.

## False alarms that remain

- The home is forced or rolled back while a commit is held and undecided. Nobody knows that it was not decided.
- The home has an election during a commit, and was once merged in a table that was once forced. Or it loses writes within the 30 s to the deadline.
- A table that was once forced is dropped before a part of an aborted commit has asked its home there.
- The file cannot be written. The keys are then listed at once.

## Limits

Both are of the kind that holds for any write: no node remembers the loss.

**Nobody notices the rollback.** That is the limit for [all writes](../docs/guarantees.md#durability): the home's own keys are not listed either. The part's unlisted file stays for a week.

**Every file is lost** before a sign comes, or has expired. In 0.6 only the leader that dropped the part had one. Since 0.7 each follower writes one as it applies that entry, in bundles, and nothing waits for it (`DoubtedPartsTest`).
That triples the bytes that an abort in doubt writes. A follower that is rebuilt from a snapshot, or has 16,384 parts yet to write, has none.

## Tests

`LostHomesTest` puts a part on three servers of its own, and then rolls back or forces the home. It also shows that `lost_after` reaches back to an open hold, in a force's notice and in a listed loss.
`BlockChangesTest` forces a tablet during a commit with DDL. The sign for controllers that are reminded of a commit has no test.
