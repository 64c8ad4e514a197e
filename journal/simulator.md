# The whole-system simulator

## The problem

The protocol's four rules had been checked in a model without Raft, a keeper or a control plane. The faults that matter most
need three things at once, such as a split, a late message and a restart, and a test on real processes takes a minute for one
try. A seed here takes about half a second of one core on a loaded machine, for about a minute of the cluster's time.

## Decisions

**Check from outside, at the end.** The checks see only the clients' history. They need not search for an order, because
commit timestamps give it and each write's value names it. Ages are checked without any clock, against the first acknowledged
write that an answer lacks.

**Ask replicas directly, at any timestamp.** A reader that only follows the watermark rarely goes near a floor or a frontier.
Ours also asks at old watermarks and at recent commit timestamps, and whatever a replica agrees to answer must be exact.

**Plant bugs in a copy of the source.** Flags in production code were ruled out, and wrapping the seams cannot reach a rule
inside `Coverage`. So the test patches the text of one class, compiles it and loads the system anew.

**Each seed uses about two thirds of the kinds of fault**, so that rare states last instead of being swept away.

## The planted bugs were the test of the simulator

The first version passed 999 of 1,000 seeds, and looked fine. Planting the bugs showed that it hardly reached three of them.

| bug | first, of 60 seeds | what was added | then, of 100 |
| --- | --- | --- | --- |
| accepting an old snapshot | 0 | Old requests are kept and delivered again, much later. | 28 |
| a restarted replica votes too early | 1 | A compound fault: one node misses writes, a second forgets them, the rest are cut off. | 36 |
| the snapshot is taken before capture starts | 0 | Slow disks on all tablet servers gave 2 of 200. Stalling commits for 600 ms while the sample is created did it. | 14 |

The child that forgets `last` is never caught by a wrong read first. A node halts on an invariant before that, or an audit
finds the drift.

## What it found in the system

| seeds | fault | fix |
| --- | --- | --- |
| 3 of 100 | A tablet server's late or repeated report replaced a newer one. Reports carry only changes, so the controllers' view stayed wrong for good. | Reports are numbered. |
| 1 of 1,000 | The client expected to be told the tablet's time when its request was too old to judge, and the tablet answered with an error. Once any retry record had expired, every new or idle client would have been refused. Each side's own tests passed. | The tablet gives its time. |
| 1 of 4,000 | `TRUNCATE` onto a lost server, then a new controller leader. It could not vouch that the other two founders were new to the tablet, so they waited for the lost one for ever. | Servers remember the first id that was given out after they started. |
| 1 of 4,000 | An audit scanned a band that had just been dropped, and gave an internal error. | The audit checks its pin when the scan fails. It came back in 1 of 10,000, when the sample was also made again: the pin then held the new band. That is checked too. |
| 10 of 10,000, of which 6 were examined | In five, a split's child was known only from its parent's report and kept the parent's index of members. That passed for newer than the child's own, so **the controllers deleted a real voter's replica**, and its tombstone kept it from coming back. | Such a record has index 0. |
| the same | In one, two splits of one tablet at once gave one key two ids. The controllers recorded the child that was never made, and refused the real one. | A key keeps its id. |

One run found the only wrong answer, in 1 of 10,000 seeds: **an understated age**, 150 ms for at least 355. While the
controllers are down, tablets count on past the clock's ceiling by a microsecond a request. After a break the clock started
at the ceiling plus one, so a watermark from the outage passed for a new one. It now starts a second higher, or at the date.
For more than a million requests in a row, see [cluster-clock.md](cluster-clock.md).

Most of the others were a system that stuck, so the demand for progress after healing has earned more than the checks.

After these fixes, seeds 0 to 9,999 all passed, in 525 s on 12 threads of an overloaded machine. That was `85a979e` with the
audit's fix from `226c353`. Each of the four runs of 10,000 before it had found something, on slightly different code, so more
seeds would probably find more.

## What it missed

A check on real processes emptied one disk during ordinary balancing, and blocked a tablet for good in 1 of 9 tries. The
simulator had been told to lose a node only while no group was moving, because the moment of two voters was a known price.
That hid how long the moment was: a voter counted as working for 600 ms after its last answer, so the leader would remove the
third voter well after the second had died. Now it removes one only in the turn in which the other has answered.
`aVoterThatIsLostDuringAMoveAlmostNeverLeavesTheGroupStuck` loses the voter at 120 instants of a move, and none sticks. The
window is one round trip, not zero; closing it needs joint consensus or a correct quorum of four, which MicroRaft lacks.
[one-lost-disk.md](one-lost-disk.md) closed it later.

## Where the simulator was wrong

- **A refused write was read** (1 of 500). The network had delivered one request twice; one copy was applied and the other
  refused for a full disk, and the client heard the refusal. A TCP connection cannot do that, and no protocol could hide it
  short of calling every refusal unknown. Refusals are now certain only in runs that repeated no packet. That is a weaker
  check in those runs.
- **A sample never became ready** (1 of 10,000). A drain had outlived its undoing, and with every sample server drained there
  was nowhere to put a shard. Healing now ends all drains.
- **A task of 5.9 s on the controller**, at 1,000 servers, was placement running on a worker. Workers share the world's thread,
  so the scale run now times only the loop.

## At 1,000 servers

The figures are in `docs/scale.md`. One run took 38 minutes of one core, so there was one complete run and no tuning. Three
things grow that were expected not to, and none is fixed: a sample server's messages (nine times, since a shard's tablets are
on all servers), the time to repair one server (13, 16 and 42 s at 100, 250 and 1,000 servers), and handovers after a table is
made (675 a second at 1,000). Placing a shard's tablets on a subset of the servers would cure the first.

## What 10,000 seeds had missed

Runs of 10,000 seeds had passed on `41e3ce1` and `ae2a7b0` when one on `c6ee28d` failed once, with [a blocked tablet](one-lost-disk.md#a-snapshot-that-nobody-had).
So we ran 90,000 more, on `f978cb1`. Fourteen failed.

| seeds | what happened | outcome |
| --- | --- | --- |
| 3,074,354, 3,077,163, 3,088,533 | **A sample read was wrong.** | Fixed; see below. |
| 3,087,555 | An internal error, from a snapshot whose store was reset. | [Fixed](storage-faults.md). |
| ten others | A tablet stayed blocked, or a node unhealthy. | See [one-lost-disk.md](one-lost-disk.md). |

All three wrong reads followed the making again of a tablet that had "never started". That rested on the argument that no client knows such a tablet, so
it holds no write. But it can be running, unheard by the controllers, and its ticks told the sample servers that nothing had changed in its keys. Its
successor's writes then arrived below the frontier, and were dropped for good. The table did get new bands, but the old tablet followed the catalog and fed those too.
By our reading, `force_tablet` had the same hole if the lost servers came back unwiped. The list covers a tablet that is replaced by an empty one, and its planned
children. It cannot cover the lost side of a forced survivor, which has the same id, so the manual's order to wipe them stands.

| option | |
| --- | --- |
| Segments name their tablet, and a sample replica refuses the abandoned. | Not built. The sample replica needs the same list, and every segment would grow. |
| A tablet forwards nothing until it is told that it has started. | Not built. It needs new replicated state, and does not cover forcing. |
| **The catalog that names the new bands lists the abandoned tablets.** | Chosen. No node can know the one without the other. |

Reading then showed a second way, which no seed met: a watermark could be published on the old tablet's word, and the successor, on a node whose clock is less
exact, commit below it. So a table gets no watermark until all its tablets have started. `RemadeTabletTest` stages both, and each case fails without its fix.

The lesson is that a fault of one seed in 30,000 passes a run of 10,000 most of the time. Run 100,000 before a release.

| commit | seeds | wrong answers | blocked or unhealthy |
| --- | --- | --- | --- |
| `0aeaf27`, with the fixes above | 100,000 | 0 | 15, not examined |
| `285adcf`, with [no life announced while blank](one-lost-disk.md#a-number-that-was-announced-and-not-used) | 100,000 | 0 | 2 |

Both of the last follow a dropped table and a damaged log, and end like [the case that is not fixed](one-lost-disk.md#a-dropped-tablet-that-comes-back-not-fixed).

## Disasters

The simulator had stayed within what the system survives, so the losses in recovery were all found by hand. One seed in four now has a
rollback of any set of nodes, damage to several disks, a force, or the return of a replaced server.

| how to judge such a run | |
| --- | --- |
| Model which writes each disaster may lose. | Not built. It would repeat the replication rules, mistakes and all. |
| Check only the state at the end. | Not built. A loss that nobody reported would pass. |
| **Check every key as strictly as ever, unless a report covers it. Then start a new history from the source's rows.** | Chosen. The reports are the product's own, so a missing one fails the run. |

The first 400 seeds had 100 with disasters, and 10 of those failed. What they and the next runs found:

| seen as | cause | fix |
| --- | --- | --- |
| Writes hung, with every node healthy (4 of the 10). | A client kept routes of a higher epoch than the restored cluster's, and took no lower. | A route that keeps failing gives way to the controllers' word. |
| Samples never became fresh, with every node healthy. | Restored controllers began a lower epoch of the clock, which running nodes ignored. | The leader leaps past a node's epoch. |
| An age of 0 for an answer that was 22 ms old. | The samples' frontiers were ahead of the restored clock. | No watermark rises above the clock. |
| An age 6 ms short, in one run of 1,500. | That leap went over the node's lower bound, from a heartbeat that had waited for a leader. | It goes over the node's ceiling. |
| The same after a force of the controllers, in one seed of 2,400. | The forced controller had missed some raises of the ceiling, and its high epoch hid that. | It leaps over the ceiling of any node from before the force. |
| A tablet stayed degraded, and a force was refused (9 of 150). | It had gone back to before a move or a split. The controllers ignored its lower version, **deleted its real members as former ones**, and offered to replace its children with empty tablets. | A former member goes only after a present one has shown its copy. Such a tablet is unavailable, and can be forced. |

Three failures were the harness's. Writes went on while the victims were being stopped, after the controllers, so nobody had witnessed them. A table was
dropped before its loss could be noticed. And the network repeated requests of the lost history a minute after the restore, which no connection can.

A planted bug that we gave up: a sample replica that saves no lineage was first caught by the 108th run with disasters. It needs a restart, a
long change log and no force, all at once. `LostHistoryTest` stages it instead.
