# One rule for rejoining: fences, tickets and arbiters

## The problem

A restarted replica waited for every member, with three exemptions. One dead server and one clean restart blocked a table for good,
beside a live leader and two spares. Call the survivor A, the restarted one B and the dead one C. A cannot tell B's restart from
this history: B and C went on without A, C died, and B came back from an old copy.

## Options

All were judged on paper, and only the last was built.

| option | verdict |
| --- | --- |
| Trust a leader that never stopped. | Unsafe. It may have been cut off and deposed without knowing. |
| Trust a clean stop, as beside an emptied disk. | Unsafe. A later incarnation could have joined by the same rule with C alone, unknown to A. |
| Drop the dead voter. | After 15 s it is too late for a restart at 3 s. After 1 s, each rolling restart costs snapshots. |
| Demote it to a learner after 1 s, or have A and B promise to stay together. | If C was only paused and A then dies, a connected majority blocks. Plain Raft would go on. |
| The same promise, for a limited time. | Safety would rest on clocks, and a reboot takes longer than anyone would wait for a failover. |
| The controllers record each term, or each time a group goes on without a voter. | Every failover would need them. Terms are not enough either: C can lead and commit with B in a term that A knows. |
| **B fences C on its own disk, and lifting the fence spends a ticket elsewhere.** | Below. |

"C is out, then A dies and C returns" and "C is out, then B loses power" look the same to A. So to heal both, something outside the
group must choose. The first design sent the fences to the arbiters, which then needed sequence numbers and a notion of their own restarts. Turning it around
left them one number for each node. The fence is in B's log, after everything that B did with C. If the ticket beside it is unspent, B has done nothing with
C since, however old the disk is otherwise. No entry, quorum or clock is involved, so the rule outlives the Raft library.

The three exemptions became evidence for one clause, "it has kept all that the two promised". The learner's argument about the leader's log
is gone: the members name the run of the learner's process, so it has promised nothing.

## What stayed

We hoped to delete the numbers and the bookmark. Without the numbers every start would have to spend its ticket, so the controllers could not start without
tablet servers. Without the bookmark, a kill of everything plus one emptied folder would block, since nobody was fenced.

## Results

One run each, on real processes. The first two figures include the script's wait of 5 s.

| case | before | after |
| --- | --- | --- |
| One dead, one restarted cleanly | blocked | writes and a fresh sample after 6 s |
| One dead, one lost power | blocked | the same |
| A split while one is down, then a lost disk | blocked | whole after 7 s |

The split needed no arbiter of its own. A parent whose disk is whole cannot have applied a split beyond its recovered log, so the child is new.

## What we got wrong

- **Reporting to all three arbiters each second** took the controllers' load from under 6 to 9.8 messages a second for each server, and failed `ScaleRunTest`. A node
  now reports to one every 2 s, and asks all three only when a peer falls silent.
- **The first model** had 3.3 million states for each of two budgets, and did not finish the others in 400 s. One write, one node that goes back, and spending only at the join
  brought five budgets to 808,000 states and 13 s. It found no fault in the rule, and finds each of five planted ones.
- **Asking the rule about a tombstone** looped for ever on its members. Only the whole-system simulator asked, through a health check.

## The price

A fenced peer cannot return while most arbiters are down and a third member is gone too. Three machines have no arbiter that is apart from all
three voters, and block as before.
