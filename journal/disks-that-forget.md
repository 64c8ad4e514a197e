# Rejoining after a restart

[one-lost-disk.md](one-lost-disk.md) later changed whom a learner waits for, how a first life is proved, and what a kill costs.

## The problem

In a prototype, an old disk plus a leader's crash lost 100 acknowledged writes. The design's answer is that every restarted
replica hears from every other voter before it counts. What was open was how, with no leader, and what "restarted" means for
a replica that the old disk has never heard of. The options below were weighed on paper; the result is tested by simulation.

## Pull, not push

The first idea was to let the leader feed a restarted follower and ignore its acknowledgements. MicroRaft sends no entries to
a follower whose match index is 0, and it would not have worked without a leader anyway. So the replica runs no MicroRaft
node until it has joined. It copies the most complete log that it is told of. That is safe even if the source is not a
leader, because any log is a prefix of the log of its last term's leader.

A new learner takes the same path. That matters when the voter that it replaces is dead: it cannot join, since that voter
never reports. So its inquiries carry its applied index, the leader removes the dead voter on that evidence, and the learner
joins afterwards.

## Whom to wait for

| guess | what breaks it |
| --- | --- |
| The voters in the replica's own log. | One that died and was replaced after the copy was taken is awaited for ever. |
| The voters in the most complete log. | If its last change is uncommitted, the old members may have gone on without it. |
| Both sets of voters. | With voters {X, R} and a learner, R can promote the learner and commit with it alone, then forget that. X knows nothing. |

So it is both sets, and the learners of any set with fewer than three voters.

## Three ways to look new

An old disk may meet a group "for the first time" in which it has already voted.

- **A leader's append for an unknown group** makes a blank replica, which has to join like any other.
- **A split that is applied again** makes the child again. The child is trusted only if the split's index is above the
  parent's log at the moment when the parent joined. `aSplitThatIsAppliedAgainDoesNotMakeItsChildNew` stages this.
- **A late or repeated command to create the group.** Making all founders join would be simple, but then a table could not be
  created while one of its servers is down. The controllers instead name the boot of the server that they knew when they
  chose the tablet's id.

## What was not relaxed

When a new identity answers at a voter's old address, its disk is known to be empty. Counting that as the old voter's report
would let a cluster start after one folder was deleted while all were stopped. It was rejected: if the other holder of a
write has an old disk, the two survivors look exactly the same as in the harmless case, and the write would vanish without an
operator's consent.

That scenario is one that users will meet, though, so a narrower rule was added (`Lives`). What is missing is proof that a
survivor's disk is current. A clean stop proves it up to the end of that life, and any later life must have asked the other
voters for reports, which they now store. Three drafts failed on paper:

| draft | what breaks it |
| --- | --- |
| Both survivors stopped cleanly. | An old copy of a stopped node has the mark too. |
| The witness stores the highest life that it has seen. | After a rollback, a second line of lives reuses the numbers, and a copy from the first line then looks newest. A life that is not newer now gets a number above the stored one. |
| Only a replica stores lives. | A node that does not know the group yet gives reports too, and is later taken for a witness. |

Every seed of the replication simulation now ends by emptying one disk while another goes back to a cleanly stopped copy.
None of 3,000 diverged. With a witness that vouches for anyone, 53 of 200 failed.

After `kill -9` of everything and a deleted folder, the group still waits for an operator.

Its test found another fault. In an idle group, a learner that had copied the removal of a dead voter never learned that it
was committed, since its log was already complete, and so kept waiting for that voter. Reports now carry the commit index.

A corrupt log needed no mechanism of its own. Cut at the first bad record, it is an old disk.

With the wait removed, the whole-system simulator failed 43 of 100 seeds, 30 of them with a wrong answer.
