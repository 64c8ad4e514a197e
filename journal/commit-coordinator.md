# Coordinating a commit: short cuts, locks and the lead

[The protocol](atomic-commits.md) leaves the coordinator four choices: how a small commit saves rounds, what happens at a lock, how a single write waits, and how far
ahead to hold. [The design notes](../docs/internals/commits.md) describe the result. Figures that are called simulated are in virtual time, with links of up to 1 ms. None of these choices was timed on real processes.

## A short cut that gives up

A commit should take two rounds, and one on a single tablet. So the hold has to ride on the stage. The trouble is a write that misses or meets a lock, while the other parts are already held and their timers run.

| option | |
| --- | --- |
| Go on under the same id: the tablet with the miss is not held, and takes the row again. | The held parts abort the commit while the caller reads and computes. Worse, a late copy of the request still carries the hold. If its condition holds by then, it makes a held part that nobody has counted. |
| For one tablet, report the miss and keep the other writes for the next call. | They were reported as staged, but nothing was locked, so they can miss later. |
| **Ride only when the batch is the whole commit. At any trouble abort that id, and stage the batch again in steps.** | Chosen. The batch is at hand, so the caller notices nothing. A miss costs one round more. |

That left one rule for misses, locks, splits, large rows and late decisions, in a class of its own. A commit of many batches gains nothing from a saved round.

The same reasoning about late copies added two things to the messages. The sums include the time at which each part was made: without it, a part that lapses can be made again by a late copy of a write that
had missed, with the same key and so the same sum. A revision number for each key was the first idea, but the tablet would have kept it in memory for every row. And a request that is a whole commit carries the server's
ticket, as single writes do. Without that, no refusal would be final, and a commit to a dropped table would have had to give `40003`.

## Who gets a lock

The younger of two commits gives way, and keeps its age. That rules out deadlock. I took it to rule out starvation too, which was wrong: age decides who *waits*, and not who *gets* the key when it comes free.
With polling, that is whoever asks at the right instant, mostly the client that has just committed. Each poll was also an entry of the log.

Now stages wait at the leader, which hands a key to the oldest. Simulated, for 20 s, with clients that all commit the same three keys on three tablets, each as soon as it has its answer:

| clients, table | polling: commits a second | longest wait, ms | stages a commit | queue: commits a second | longest wait, ms | stages a commit |
| --- | --- | --- | --- | --- | --- | --- |
| 4, unsampled | 103 | 2,366 | 5 | 42 | 144 | 19 |
| 12, unsampled | 45 | 2,097 | 24 | 39 | 415 | 23 |
| 64, unsampled | 23 | 12,254 | 144 | 37 | 1,838 | 29 |
| 4, sampled | 19 | 1,550 | 16 | 18 | 296 | 12 |
| 12, sampled | 14 | 4,654 | 56 | 16 | 967 | 13 |
| 64, sampled | 9 | 17,899 | 320 | 13 | 4,792 | 25 |

The first row is the price. Polling lets one client run on in two rounds a commit while three wait for seconds. With a queue, every commit has had to give way, and then takes a round each to get the key, stage, hold,
decide and tell. The queue is not replicated and decides nothing, so it cannot cost a right answer.

A commit that has given way must wait for the key before it stages gigabytes again. A probe that locks nothing would race with all the others that wait. Since a write that misses still locks its key, the next attempt
simply begins with a check that cannot hold, and so owns the key when it starts.

## A single write that meets a lock

Only that key should wait. But a range's writes go through a window of eight requests, and a tablet applies a write once the one that it follows is applied *or has left the window*.

| option | |
| --- | --- |
| The tablet refuses the request, and the client sends it again. | One locked key stops the range once eight requests are behind it. Clients of 0.5 still do this. |
| The tablet does nothing, and the client sends the write later under a new number. | A late copy of the first request can be applied too. |
| Leave the write in its window, and give the range a new one. | Each window has a client id that tablets remember for ten minutes, and a long lock would make thousands. |
| **The lock is the write's result, and the tablet remembers it. The client parks the write and all that follow it.** | Chosen. The other writes of the request are applied in the same round. |

A follower that is still on its way has no result yet. It cannot be applied while its predecessor's request is in the window, nor after its own has left. So those requests leave together. A random test of 900 steps
on a lossy network did not notice when that rule was taken out, and it has a scripted one.

A commit must also follow its client's earlier writes, and the first version waited for all that were unfinished. A gateway's client is shared, so that includes writes which are parked behind the commit's own lock,
when it stages a row for the second time. It now waits only for those that were given before it began.

## The lead

It follows the time from a hold to its decision as TCP's timeout follows round trips. Doubling it for the whole client after a miss looked natural, but one failover makes a hundred commits miss at once. So only the commit
that has missed doubles its own, and a sample counts as no more than the present lead.

Two mistakes showed in the scripted tests:

- A part asks its home when a third of its lead is left. Without controllers the clock stands still and a part is held at the tablet's next timestamp, so it was overdue at once, and all twelve attempts of a sampled commit
  were aborted. A stopped clock now means a second's patience, and a part waits for a third of the lead whatever the clock says.
- A commit of 120,000 rows had the lead of one of three, and a stall of 85 ms made it stage everything again. What a miss costs grows with the commit, so the lead does too.

The coordinator at first estimated the time for sending sampled rows ahead, from the tables' rates. The tablet knows the bytes, so it adds that itself.

## What the tests catch

Eighteen rules of the coordinator, the recovery and the parked writes were taken out one at a time, and the scripted tests failed for seventeen. The other has tablets drop the routes of forced tablets when the catalog names them.
It matters only if the old replicas still answer.
