# Keeping the controllers' work small at 1,000 servers

## What is replicated

Leaders, sizes and loads change all the time and can be asked for again, so they are not replicated: a new leader gets
one full report from each server, about 3 MB in all at 20,000 tablets. Ranges and members are replicated, in batches,
because a tablet without a leader reports nothing and must still be listed and forced. For the same reason a split's
child is entered in the directory as soon as its parent's range shrinks. Otherwise a child that never elects a leader
would be a hole in the key space with no id to force.

Moves are not replicated either. A new leader sees a learner in the directory and finishes or drops the move.

## Measured

Real controllers on virtual time, 1,000 modelled tablet servers, 20,000 tablets; each task timed on a shared, loaded
32-core machine, so the times are rough and include garbage collection.

| settled, each second | calls | bytes, with answers |
| --- | --- | --- |
| heartbeats | 1,004 | 85,000 |
| reports | 1,000 | 42,000 |
| catalog polls | 100 | 1,300 |

The messages were as planned. The surprise was the walk over all tablets that looks for work. It was guessed at a few
milliseconds, and took up to 85 ms a task (commit ac378f7). The watermark keeper shares that loop, so this would have gone
straight into the age of answers.

| settled, over 60 s | tasks over 3 ms | their sum |
| --- | --- | --- |
| whole walks, a task each, every 4.5 s | 70 | 3,279 ms |
| slices of 256 tablets, every 2.5 s | 36 | 972 ms |

About 24 of the remaining 36 are the planners' passes, which this harness runs on its one thread and a real controller
runs on a worker. A second loop for the keeper was the other option. It would have needed locks or copies for the
catalog and the directory, and listings would still have blocked heartbeats; they now go through the same slices.

## Still linear

Placing a new table cost servers × tablets: 8 s of a worker for 20,000 tablets on 1,000 servers. The caller repeats its
request every 3 s, and each repetition at first queued another placement; they now share one. With [teams](copysets.md#teams),
a replica is chosen among seven servers instead of all.

Rebuilding one server's 60 empty replicas took 13 s at 2,000 tablets and 42 s at 20,000. A round starts 4 copies
to a server, so that is 15 rounds, and rounds were spaced by the number of tablets: 0.7 and 2.5 s. A round that starts a
repair is now followed by the next after 0.5 s, and the times are 19 s and 27 s. The small cluster got
slower, and we did not find out why: the tick and placement had changed too, and many rounds start only 2 copies.

## Bugs in what looked safe

The directory's guess at an unreported child passed its own tests, and the whole-system simulator broke it twice. The
guess copied the parent's members index, which means nothing in the child's log, so the deletion of orphans took it for
newer and evicted a real voter. And only the last planned split was remembered, so a late command for an earlier key made
a child under another id than the guess, which then blocked the real one. A guess now carries index 0, and a key keeps its
child id.

Founding asked only whether a controller had a replica. When a change of format made all three logs read as empty, the
controllers founded a second cluster, which every node then refused. A folder that has a cluster's id now counts as
having a history, so they wait instead.

## A hundred real processes

[docs/scale.md](../docs/scale.md) has the counts from 50 tablet servers doubled to 100 on one machine. The controllers'
threads did not grow, and a tablet server kept 29 sockets among 100 servers, as the copysets intend. Two things were
unexpected. There were 1,541 handovers of leadership for 400 tablets, 438 of them before the doubling. The machine was
overloaded, so elections and marks for slowness may account for many, but they were not counted by cause. And the empty
table's samples took 134 s to be fresh, against 10 s with a tenth of the tablets, which suggests a fixed cost for each
tablet and band. [bad-machines.md](bad-machines.md) follows up the first. Once sample servers stored waiting snapshot chunks in one
commit, 480 tablets with 20 shards and three samples took 15 s, on 14 cold servers of an overloaded machine.

## One table of 20,000 tablets

The slices above were not enough. On real processes, one empty table of 20,000 tablets took the leader's loop, and `create_sample` then brought
11 new leaders in 25 s. The scale run had passed, because virtual time ignores CPU and its gateways had no console. There were two causes.

- A stream of `tailMap(…).values()` first counts the view, and the leader made one for each tablet. Twenty tables of 1,000 did not show it.
- Each gateway's console asked every 2 s for the state of the samples, and the answer built every tablet's route in one task.

| real, 20,000 empty tablets in one table, one run each | leader's loop at rest | another table's age p50; p99 | new leaders after `create_sample` |
| --- | --- | --- | --- |
| before, on six crowded cores | 63% | 547; 1,718 ms | 11 |
| only the first cause mended, on the same | 12% | 53; 146 ms | 0 |
| now, on four cores of its own. Without the table the loop is 15% busy too. | 15% | 41; 84 ms | 0 |

The backfill that follows still raises that age to 1.2 s, with 6,667 tablets on each server. The leader's loop is 9% busy then.

| question | answered from |
| --- | --- |
| Replicas on a node; whether a table has started, is sealed, or has a gap | Counters in the directory, which `DirectoryIndexesTest` compares with walks |
| Who holds a forgotten table | Counters that reports keep |
| Leaders on a node; a table's size | The last round, or one shared walk. A counter cannot tell that a leader has lost its majority. |
| A backfill's progress | 512 tablets, drawn by a hash of their ids |
| The consoles' polls | One answer a second for all |
| The listing of tablets | Pages of 1,024, at a pace that all callers share |
| A snapshot | References that are copied on the loop, and encoded on a worker |

**Tests bound the bytes that a task allocates**, which a slow machine does not change. That would not have seen the first cause, which allocates nothing, but it sees every walk that builds something.

| counted, in `ControlScaleTest` | before | now |
| --- | --- | --- |
| the leader's largest task, with 1,500 tablets; 12,000 | 4.9; 35.2 MB | 3.2; 3.2 MB |
| servers of 60 that a gateway without controllers asks for a lease | 60 | 5 |
| catalogs that each of 300 nodes gets for 40 quick changes | 40 | under 20 |

The last row was not foreseen: a catalog of 10 kB had seemed small enough. The first run at full size made its 49 small tables at once, so their shards were placed without regard to
each other and had to be moved. The catalog changed ten times a second, each change answered 1,060 polls in one task, and the loop was 97% busy. Polls are now answered 32 at a time.

Applying a table's creation, truncation or drop is still one task, and so is each look that such a command takes at its tablets. Making 30,000 tablets allocates 66 MB in one.

Slicing it would not help, since the watermark's commands wait behind it in the log. It takes a table that is made in several commands.

## The whole loop at full size

With 60,000 tablets, 50 tables and 36 gateways the loop was 78% busy, much of it with routes for gateways whose caches were cold. In a profile at 200 servers, walks were 58% of the controllers' work, and half of that was for an open console.

- Large requests for routes take turns, 1,024 routes every 20 ms, and name the last leader that reported without checking it further. Beyond 32 waiting clients, one gets 16 routes after 200 ms. Answering those at once let them ask as often as they could.
- A listing asked five times whether each tablet has a leader. One that is ready now skips the search for troubles, and a table whose tablets fit exactly needs no search by key.

**It is now 36% busy, so the target of a quarter is still missed.** That is CPU time over eight virtual seconds, with a round of placement, the console and the filling of caches all under way. The 78% was wall time over two. The changes were not measured apart, since a run takes 20 minutes.

## Shards near their feeders

A sample server pays for each feeder at every tick. Among equally light servers, a new table's shard now goes to those that already hear its tablet servers. With 45 small tables beside a large one on 300 modelled servers, that makes 1,902 links instead of 2,712.

It gains nothing in the scale run, whose small tables are made first, on an empty cluster, and so spread over every team. Nothing tells such a table from one that will be large, and the balancer would spread it anyway. Gathering it later is not built.
