# One lost disk, with no operator

## The problem

The interface says that a node whose folder was deleted rejoins. In three cases it blocked a tablet until `force_tablet`
instead. The independent check met the first two, and the first failed the test suite once.

| case | why it blocked |
| --- | --- |
| A disk is lost during a move. | The move passed through two voters, which need each other. |
| A tablet is made while one server is paused, and another's disk is lost. | The paused server heard of the group from a peer, counted as restarted, and waited for the lost one. |
| Everything is killed, and one folder is deleted. | Only a clean stop could show that a disk was not an old copy. |

The rule stayed the same throughout: any restarted disk may be an old copy, even while another has been emptied.

## Moves

| option | verdict |
| --- | --- |
| Go on from the survivor and the learner once a new identity answers at the lost address. | The first plan. It does nothing for a machine that never answers again, and is a second way to change members. |
| Joint consensus | MicroRaft has none. |
| Four voters | Ruled out long ago, because MicroRaft commits on two of four. |
| **Four voters, and a fifth that does not exist** | Three of those five is a true majority of the four. It takes one method in `Model`. |

So the learner is promoted first, and the old voter removed afterwards. The 2 ms rule that narrowed the window is gone.

That needs a learner that can join while the voter that it replaces is dead. It may now leave out one of three voters. If a
promotion was committed, two of the three have it, so one that reports does. If it was not, the learner has acted only among four
voters, and any two majorities of four share a node besides the learner.

It also needs restarted voters to wait for the learner. Otherwise a learner that alone has its promotion can stand for election,
take a vote that is then forgotten, and share a term with a second leader. That was found on paper.

## Groups younger than the process

The proof of a first life used to travel in the command to create the tablet, so a replica that came any other way had none. But
the server already knew the first id given out after it started. It now judges for itself, for founders, children and snapshots
alike, and the boot id has left the command.

## After a kill

Two histories leave the same bytes on the two surviving disks. In one, all three are killed at once. In the other, C is killed,
B is copied, A and B commit a write, A is emptied and B put back. So the evidence has to lie outside the disks.

| option | verdict |
| --- | --- |
| Count the new identity as the old one's report. | It loses that write in silence: 171 of 500 seeds of the replication simulation diverged. |
| Record at the controllers that a group goes on without a voter. | Writes would depend on the controllers, and their own group has nobody to tell. |
| Inode numbers and change times | They notice `cp`, but not a snapshot of the volume. |
| **A bookmark in the machine's memory** | No restoring of a disk puts it back. It costs one 16-byte write to `/dev/shm` for each sync. |

A log that reaches its bookmark is as good as one that stopped cleanly, and the numbered lives of `disks-that-forget.md` do the
rest. After a loss of power there is no evidence anywhere, and the tablet still waits for an operator.

## What the simulator found

It used to lose a node only while every group was at rest. It now does so at any moment, and aims at the promotion, at an absent
founder and at a kill of everything. In 500 seeds, replicas joined early 1,755 times as new, 3,270 times as learners and 855 times as
vouched for.

| seeds | fault | fix |
| --- | --- | --- |
| 2 of 500 | A stale message made a dead identity a learner, and restarted voters waited for it. | A node is added only once it has answered. The controllers' own group also drops stray learners. |
| 1 of 500 | A survivor was not vouched for. The likely cause was a late inquiry of an earlier life, which its witness counted as a later one. | A witness takes only a higher number, and a replica that is refused picks a new one. That also gives all witnesses the same number, which they could lack before. |
| 1 of 3,000 | `TRUNCATE` copied four voters, and the founders halted. | Four may found a group. The directed test then showed an older fault: a move that lasts starves the seal. |
| 1 of 3,000 | `TRUNCATE` just after a kill of everything, onto the emptied server. | A tablet that has not started holds nothing, so the controllers make it again. |

After these, seeds 2,000 to 7,999 passed on `83dd0a3`, and 0 to 1,999 on `3566dfa`.

On `b045ae6`, 6 of 10,008 seeds left a new tablet `starting` for ever. We suspected the two latest fixes to rejoining, and they were
innocent. In the three logs that we read, late messages had registered two dead identities again just before a table was placed on them. The one
living founder was in its first life and waited for nobody, so the rule for making a tablet again did not see it. The controllers now
also do that when most founders are gone (`6d88041`). The cause was [fixed later](inherited-promises.md#a-late-heartbeat).

Each new rule was then broken on purpose, for 500 seeds of the replication simulation.

| bug | seeds that diverged |
| --- | --- |
| The bookmark's position is ignored. | 38 |
| Later lives are ignored. | 109 |
| Every group counts as new. | 18 |
| There is no fifth voter. | **0.** Only `fourVotersCommitNothingOnTwoOfThem` guards this. |

## Two holes that the independent check found

Both were found on paper, and neither by any random seed. Each got a test that failed before its fix. The
checker wrote the fixes, and `independent-check.md` has their review.

| hole | fix |
| --- | --- |
| The argument for learners holds among four voters, and ends there. A new voter acknowledges a write, goes back to a learner's disk, and joins without the leader. The leader then removes the old voter, and among the three that remain the forgotten acknowledgement commits the write, which only the leader has. It needs the restart to fit within 600 ms of the leader's ticks. | A voter is removed only once the rest have applied the promotion. From then on, a new life learns of the promotion and waits for everyone. A later review found that a further life could report the promotion before it had joined, so a member that announces a life now stops counting as acknowledging. |
| A first life joins without witnesses, as life 1. A disk from before the group existed also called itself life 1. A copy from the end of the real first life then passed for current beside an emptied disk, and the group diverged. | Any life but a first one starts at 2. |

Two remainders were known. An acknowledgement that the network held until after the next life had applied the promotion still counted.
And a replica that learned only after it was made that its life was the first kept the number 2, without witnesses.
[inherited-promises.md](inherited-promises.md) closes both, and removes the first fix above.

## A snapshot that nobody had

Seed 2,002,879 of `c6ee28d`, one in 10,000, left a tablet without a leader for good after one lost disk, though both survivors were well. We
first suspected a snapshot that was refused for overlapping a neighbour. None had been asked for.

A follower was paused, and its leader told it that the log now began after entry 731. The leader's disk was then lost. The other survivor
had entry 731, but had heard only that 730 was committed, so its snapshot was of 730. It was elected, and could commit nothing without
the laggard. The laggard kept the highest index that anyone had named, and waited for a snapshot of 731.

It now goes by the latest sender. Any snapshot is of committed entries, so one that proves too old costs only a second transfer.
`OneLostDiskTest` stages the case, and fails without the fix. No write was at risk, but the table's watermark stood still.

## A number that was announced and not used

Nine seeds of `f978cb1`, among them 3,020,857 and 3,065,837, blocked a split's child after a kill of everything and one emptied disk.
A survivor had been starting when the child was made. `docs/internals/replication.md` lists that among the cases for forcing, and the simulator
does not exclude it. But the survivor had joined since, and the wait was needless. It put no write at risk.

1. A server heard from the child's leader before it had applied the split, and made a blank replica. It could not tell that the id
   was new, so the replica took the number 2. Its inquiries had both peers store that.
2. The split arrived and showed the life to be the first. It joined as number 1.
3. After the kill the next life took 2, found another life stored under it, and moved to 3. That is not one above its closed life, so
   it was not vouched for, and waited for the emptied disk.

A blank replica cannot join, so its inquiries now announce no life. No condition for joining changed: a replica that needs witnesses
asks for them one inquiry later. `OneLostDiskTest` stages the case, and fails without the fix.

By the code, a number can still be stored and not used in two ways. A peer that is itself joining takes it from the blank replica's
report, or a founder fetches a snapshot before it learns that the id is new. Both need a server that was starting as the tablet was made,
so that case stays on the list, and a rare seed may still meet it.

## A dropped tablet that comes back: not fixed

Seed 3,085,287 of `f978cb1` ends with every tablet ready and one server unhealthy. A table was dropped, and the server destroyed its
replica. Its log was then damaged, and recovery cut it back to before the tombstone. The replica returned with no rows, and with
old members whose disks had both been emptied since.

Those two identities never answer, so no peer tells it that the group has ended. It is not blank, so it is never forgotten. And a replica
without rows reports no table, so the controllers take it for a split's child that they have not heard of, and leave it alone.

No data is at risk, but the server stays unhealthy. The fix would be for the controllers to delete a replica whose id they gave out, and
which is neither a tablet nor the child of a split in progress. That must rest on facts that stay true under a deposed leader, since a
wrong deletion destroys a live replica.
