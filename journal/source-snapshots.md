# Reading the source at one timestamp

## The problem

An exact query read each tablet at a moment of its own, and a listing each page. With one writer that always raises row `a` before
row `z`, a query could show `z` ahead, which was never true. `minitable.read_at` and `REPEATABLE READ` were ignored on the source.
The store has one version of a row, and old versions would tax every write for the sake of rare reads.

## Options

Only the last was built. The others fell on paper.

| option | verdict |
| --- | --- |
| Name a timestamp just ahead, and have each tablet take its store's snapshot as its time passes it. | The design's sketch, and our first plan. It has three flaws. One entry can have writes on both sides of the timestamp, so no snapshot of the store is right: at 100,000 requests a second, about one query in ten. The lead is a guess, and a tablet in an election misses it. And without controllers the clock stops at its ceiling, so the timestamp never comes. |
| The same, but a pending pin pushes a straddling entry above it. | Pins would decide timestamps, so they would have to be stored and sent with a replica. The other two flaws stay. |
| Stop writes on all tablets until each has its snapshot. | True to real time, but one slow tablet would stop the writes of all. |
| Snapshot late, and undo the writes above the timestamp. | Needs the row before each write, which a put does not read. |
| **Snapshot early, learn the timestamp from the tablets, and redo the writes up to it.** | No guess and no clock: the highest of the tablets' times covers every acknowledged write. A pin changes no write, so it lives in memory and may be dropped. It costs two commits, and an overlay of the few milliseconds between them. |

A pin on the leader alone would save the first commit, and die with its server. Through the log, every replica has it, and a long
read goes on after a crash. We kept only that path.

## What it costs

Median milliseconds over 250 queries on one connection, on a table of 16 tablets of 1,000 rows, with 3 tablet servers. 162becc and
60c93a2 (with the clock changes) ran in turn, three times each. The machine had 32 cores at a load average of 36 to 50, so only large
differences mean anything.

| read | pinned | before | after |
| --- | --- | --- | --- |
| one key | no | 6.4, 5.6, 4.4 | 4.7, 4.1, 6.7 |
| 8 keys of one tablet | no | 4.2, 4.4, 3.5 | 4.1, 3.6, 4.7 |
| 100 rows of one tablet | no | 5.7, 2.9, 5.4 | 5.4, 4.5, 6.5 |
| a sum in one tablet | no | 12.3, 11.1, 13.4 | 11.0, 11.7, 16.8 |
| a filter with `LIMIT 10` | no | 13.9, 16.7, 15.7 | 11.3, 9.9, 14.0 |
| 2 keys of 2 tablets | yes | 2.5, 4.0, 2.9 | 11.7, 9.1, 14.6 |
| a sum over 16 tablets | yes | 45, 22, 34 | 30, 20, 63 |

A few keys in several tablets pay most: two synced commits, where there was one read barrier. Reading them twice, and pinning only if
a tablet was written in between, would win that back on quiet tables. A listing of over 2,000 rows of one tablet pays for one
commit and one wasted page, which we did not time.

With the racing writer for 40 s, none of 536 answers was wrong.

## Wrong guesses

- A follower held a pin only if its group said that it had caught up, to keep a restart's replay from filling the bound. That flag
  also needs a vote and a known leader, which say nothing about the entry. It now goes by the entry's age.
- An open pin was dropped when its changes overflowed. A long `UPDATE` of wide rows would then have starved every query. Most of those
  changes lie above the timestamp anyway, so the pin now only notes up to when it is complete.

## `REPEATABLE READ` and `read_at`

A block may name any table later, so its first read of the source pins them all. Pinning each at its first use cannot work for a
table that is being written. Huge tables and unavailable ones are left out, so that they do not cost every block.

A tablet stores since when its rows are unchanged. That lets a pin be fixed in the past, which serves both a table that a block left
out and `read_at` on a dimension that rarely changes. It starts at the tablet's first entry, or a truncated table would read as empty
at any earlier time.

## All servers, and splits

A scan read 16 neighbouring tablets at once, and neighbours share a team: of nine servers, three worked at a time. Shuffling the tablets would have used more servers, but still 16 requests at a time and a query of DuckDB for each tablet.
Now each server gets one request for all its tablets, and its chunks run across their boundaries, so small tablets are merged there. With 288 tablets all nine worked together. Pages shrink with the number of servers, since all can
arrive at once. If a server fails, its tablets are read one by one from their other replicas.

A split between the two steps dropped the open pin, and the whole snapshot began again: 60 times for three snapshots of 3,000 tablets, at ten splits a second. Holding only the two halves again cannot work, as they may have been written
since the timestamp. So the child shares its parent's snapshot of the store, and takes its half of the kept changes. In that run none began again, through 56 splits.

Pinning still takes two calls and two commits for each tablet. What such a scan does to other tables' ages was not measured.
