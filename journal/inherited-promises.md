# A life inherits its forerunners' promises

## The problem

[one-lost-disk.md](one-lost-disk.md#two-holes-that-the-independent-check-found) left two ways to lose a write, known only on paper.
Both were first staged as tests, and both made a group diverge.

## An acknowledgement that outlives its life

A new voter acknowledges 20 writes that the other followers lack, and the last acknowledgement is held. It goes back to a
learner's disk and joins on the word of the two followers. It applies its promotion, the old voter is removed, and the
acknowledgement arrives. The leader commits a write that only it has, and a crash of the leader is then enough.

| option | verdict |
| --- | --- |
| Close this path too. | Two commits had each closed one. The same forgetting also lets an old life's late ballot win votes for a new life with a shorter log. |
| Name the life in each acknowledgement. | The plan, and not enough. The leader that matters is the one that has not heard of the new life. Every reply and vote would also have to carry the lives that its sender has witnessed. Lives would need a strict order too, or one late inquiry could silence a living replica. |
| Raise the term whenever a learner leaves out a voter. | An election in most moves. |
| **The learner must hear from the leader.** | Chosen. It changes no message of the write path, and both earlier special cases go. |

The wrong guess was that the fault lay in counting an ended life's word. Every replica that restarts leaves such words behind,
and they are harmless, since the next life copies the log of whoever holds them. Only the learner's short cut broke that.

It may still leave out one of three voters, which a move away from a dead one needs. The other two must have joined, and one must lead
in a term no lower than the other's. Let that term be T.

- **Acknowledgements.** Any leader that an earlier life answered was elected by two of these voters, so its term is at most T. One
  below T can commit no more, and the learner has the log of the leader of T.
- **Ballots and votes.** So the new life's log is at least as complete as the old one's, and a ballot of the old one claims nothing
  false. A candidate that asked the old life for a vote has a promotion that the leader of T lacks, and needs three of four. Whoever has
  an entry of T refuses it, and whoever votes for it takes no more from T.
- **Reads.** A reply confirms only that the sender had no higher term. Until the promotion is committed, two majorities share a node
  besides the learner.

As in any group, a write may commit on an acknowledgement whose disk has just gone back. That replica then votes only once it has the
write again.

## Lives with the wrong number

An old copy passes for current if no witness knows a higher life. That fails whenever a later life gets a number that is not higher. Two
ways were known, and asking what the rule really needs found four more. A review found the last. All need two disks to forget at once.

| way | fix |
| --- | --- |
| A life learns late that it is the first, and keeps the number 2. | A life that joins without witnesses takes the number 1 as it joins. |
| A blank first life is forgotten, invited again, and takes 2. | The same. |
| A split's child has an id that is older than the process. | The same. |
| Moves have replaced all the witnesses. | A replica that joins takes over the numbers in the reports. A learner therefore hears two voters even in its first life. |
| The witnesses have gone back to old disks, one after the other. | The same. |
| The last witness has forgotten the later life. | The same. |
| It forgot while that life was still joining, and counting on it. | Our first fix missed this, and a review by another model staged it. A report now names its sender's life even before that has joined. |

We rejected accepting only witnesses that the closed life had itself heard from. After a move, a kill of everything and one emptied disk
would then have blocked.

## What the simulation finds

The random runs had met none of this. Two aimed runs were added, and a check that no node answers a leader while it lacks what it
acknowledged to that leader.

| run | old code, of 500 seeds | new code, of 6,000 |
| --- | --- | --- |
| `ForgetfulMove` | 31 diverged. With the check, 322 of an earlier draft failed. | 0 |
| `YoungGroup` | 12 diverged. | 0 |

That draft diverged in none, because it delivered one in eight of the many held copies of the last write.

With the last fix, 5,000 seeds of each of the three runs passed, and 7,000 of the whole system. `PromisesTest` passed two rounds of seed
501. Seed 502 first failed because a restarted node found its port taken. A killed JVM of 1.2 GB keeps its ports for 240 to 370 ms after
its command line is gone, by which a local cluster judged it stopped. That is the likely cause. A launch now waits for the ports, and the
seed then passed.

## A late heartbeat

The controllers registered whoever sent a heartbeat, so a late one put a dead identity back in place of the emptied node at its address.

| option | verdict |
| --- | --- |
| Never register a replaced identity again. | Its folder may really be put back, and replaced identities are forgotten once they hold nothing. |
| The node sends its date of birth. | Dates are not trusted. |
| **The leader tells the applicant the cluster's time, and wants it back.** | One more round trip at a node's first start, and nothing stored. |

The rule that makes a tablet again when most of its founders are lost stays, since two servers can also die just after they were chosen.

## Bookmarks that a kill leaves

A run of the tests left hundreds of files in `/dev/shm`. A bookmark now names its folder, and each start removes those whose folder is gone.
It spares any written in the last ten minutes, since containers can share that memory and not their folders. A wrong removal could only make
a replica wait. A limit on age alone would have cost a cluster that stays down for long its proof.
