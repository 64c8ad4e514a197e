# Commits and the frontier

An [atomic commit](atomic-commits.md) puts its rows into place after their timestamp. Every reader had relied on the opposite: a tablet's time said that all below it was there.
This page is about keeping readers right, and keeping analysts from paying. [forwarding.md](../docs/internals/forwarding.md#commits) and [storage.md](../docs/internals/storage.md#reads-beside-commits) describe the result.

The figures are from `bench/commits`: a local cluster with three tablet servers on 16 cores of its own, a million rows of about 130 bytes in ten tablets, and a 1% sample. Each analyst asks again 10 ms after an answer.

## Reads

| option | |
| --- | --- |
| Wait until the tablet has no held part | At 100 commits a second over ten tablets there is nearly always one. |
| Stop taking holds while a read waits | Writers would pay for each scan, and a late hold misses its lead. |
| Wait for the parts found on arrival, and then read | The design's rule, and right for one key. A scan could show a write and lack a commit below it, which was held during the wait and which that writer had already seen. One answer of one tablet is used as a snapshot, so this is not enough. |
| Lay staged rows over the stored ones | No read would wait for a drain. But every cursor, for good, would merge one more source for each part. |
| **Wait for those parts, choose a timestamp, and wait for the parts that may lie at or below it** | Both sets are fixed when their wait begins. |

The second wait needs the rows as of the chosen time while writes go on, which is what a pin already did. So a pin got a third state, *aimed*, and an unpinned read borrows a pin in the rare case that it needs one.
I had expected to need a rule against snapshots of half a drain. None is needed: the other half arrives as the pin's kept changes.

Two details were wrong in my first sketch. A repeated hold answered with the time of the first snapshot, which may be below a commit that has ended since, so the pin itself now remembers what it waited for.
And a pin that is held beside a drain of a million rows would keep them all, on three replicas, until it ran out of room. It now lets such a part end first.

The price is that an exact read of a large commit's keys waits for its drain. Readers can starve only if commits of over 20,000 rows a tablet overlap for longer than their timeout.

## One timestamp that fills many messages

An entry used to spread its changes over timestamps of a megabyte each, and a larger one cost the replica a snapshot. Segments already had key ranges, and frontiers already differed by key, so chunks of keys needed no new message.

The change log is ordered by period and then key, so a read cannot know that it has the oldest timestamp until it has walked the whole period. Each chunk of a large commit would walk all of it.
So a read gives up keys only if the timestamp is the very next one, and otherwise ends just below it. That costs one empty segment, and then each chunk stops at its last key.

## Sending ahead

The design had each replica of the tablet *publish* a large part: write its sampled changes to the change log before their time, by more entries. It was not built.

| | publish, and then send | **send from the staged rows** |
| --- | --- | --- |
| replicated state | One more phase, through splits, moves and restarts | None |
| the change log and its tail | Hold changes from the future, which trimming and every read must skip | As before |
| after an election | The new leader can go on | It can until the drain has begun. Then the watermark waits for the sampled rows to drain. |

What made the second possible is that "settled" need not be one number for a tablet. A segment that starts at or above a commit's timestamp is complete whatever that part has drained. So once a feed has crossed, nothing has to remember why it could.

Chunks were first to be filed by commit and key range. But after a merge, a late chunk from the absorbed tablet could double changes that were in the log by then. A random id for each sending, with a count of chunks, has no such case.
The drain waits 150 ms after the timestamp, since a crossing segment could otherwise carry some of the changes that it also names.

## What the measurements showed

**I expected the sampled rows to be the cost of a large commit. It was the others.** With sending ahead in place, the age beside a million rows still reached a second. Ten tablets each had three drains of 2,048 keys in their logs,
at about 6 µs a key, and every server applies them all on one loop. Ticks waited in that queue. A server's leaders now take turns. A part with few sampled rows drains those at once, or a commit over a hundred tablets would hold the watermark for a hundred turns.

**The bounds of sums were a second analyst that paid.** They need the largest values of all rows, which tablets follow by their changes. So they stood below a commit for its whole drain, though the watermark had passed it.
The staged rows of a large part are now folded in ahead. Folding a change twice does nothing, so the drain needs no mark of what was shown.

Each row has a `COPY` and an `UPDATE` of all the rows, in milliseconds, from their start until 5 s after their end. The first has two runs of each, and the others one.

| | age, p99 | age, worst | slowest bounded sum | slowest exact read |
| --- | --- | --- | --- | --- |
| sending ahead alone | 782 to 849 | 883 to 990 | 5,528 to 6,064 | 5,258 to 6,412 |
| and two turns of 1,024 keys, and folding ahead | 146, 132 | 200, 194 | 1,680, 1,395 | 7,529, 7,047 |
| the same with one turn | 125, 97 | 179, 273 | 501, 691 | 7,852, 7,719 |
| two turns, and folding by a cursor instead of gets | 118, **261** | 145, 454 | 628, 394 | 7,276, 7,385 |

The turns and the folding came together, and with a change that decodes a drain's rows off the loop. They were not timed singly, but only the turns can have lowered the age, and only the folding the wait of a sum.
The target for the p99 is 250, which one of the last six commits missed.
One turn is no clear gain, and would leave a lone tablet's loop idle between entries, so it stays at two. The drain takes about a fifth longer than without turns.

**Sending ahead by itself** about halves the age. This is one run each of 400,000 rows with a 10% sample, with all else as in the last row above. The same comparison at 1% was lost to a cluster that did not start.

| | age, p99 | age, worst |
| --- | --- | --- |
| without | 256, 213 | 428, 392 |
| with | 136, 112 | 197, 223 |

**Small commits** cost the age little from the start: its p99 was 47 and 33 ms beside 100 a second, against 34 and 28 beside none, in two rounds of 8 s. But the bounded sum took 63 and 78 ms at the median, against 33 and 36.
A part without sampled rows is held just above the last tick, so a reply often ended just below the watermark, and the gateway asked again 50 ms later. The tablet now waits for such parts itself. In one round of 7 s the sum then took 50 ms against 29, and its p99 fell from 197 and 296 to 85.
In that round the age's p99 was 25 beside no commits, 27 beside commits of any rows, and 29 when all their rows were sampled.

## Still open

- A bounded sum pays about 20 ms beside small commits, and once about half a second for a large one. Most parts could not change a tail whatever their outcome, but that is not tested for.
- Exact reads wait about 7 s for a million rows. Only an overlay, or a cheaper drain, would shorten that.
- A sample server keeps 64 MB ahead. A commit with more sampled changes for it holds the watermark until they are drained and sent. How long was not measured.
