# Nodes stayed unhealthy for a minute and more, with no fault

**Found by** independent testers (models), four times, under constant commands and throttled copies.

**What was run.** Two of their loads again, printing each node's reason while the cluster was not whole. In both, a wait passed 75 s. The reason in those was that a tablet or sample role was not ready.
The first had 57 moves and 52 copies of shards in under three minutes, on an overloaded machine, and its samples were stale too. In the second the samples were fresh and a copy took under a second, yet all three sample servers gave 503 for 50 s.
Another tester saw a tablet server give 503 for all 32 s of one move.

**Cause.** Health counted every replica on the node. A shard's replica that has moved away, or was split, lingers for 10 s and is sent no changes, so it seemed to lag. And one that was still being copied counted before anything rested on it.
A node that also had a gateway so left its load balancer at each move or split.

**Fix.** Health leaves out lingering replicas, a tablet's replica that is no voter, and a shard's that was assigned later and has yet to catch up once. After a start the node still waits for [the controllers' count](../what-healthy-means.md).

**Afterwards** the second load ran twice, on a machine with several times more work than cores. At a fifth of its Java clients' rate, each of six faults was over in 21 to 39 s, much of which a node took to start.
At the full rate a wait passed 75 s again: one table's watermark fell 49 s behind, while the tablet servers' loops were held up 114 times. That looks like overload, but it was not run on a quiet machine.

**Cost.** `/health` no longer shows that a move is under way. `minitable.tablets` and `minitable.shards` do.

**Test.** `HealthDuringCopiesTest`.
