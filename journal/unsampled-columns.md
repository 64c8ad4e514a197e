# Columns that samples leave out

## The problem

A crawl's rows hold the page. A 1% sample of 40 billion pages of 60 kB is 24 TB, and each change of a status sent the whole page to the change log (twice: before and after) and to both replicas of its shard.
A trial of 0.5.0 measured 130 to 150 kB of disk writes on the sample servers for one integer.

Leaving a column out is easy. The hard part is the change on a live table. A NULL in place of a value is a wrong answer that no checksum notices, and rows reach a shard by
five ways: live segments, catch-ups, chunks sent ahead of a commit, snapshots that are wound back through the change log, and copies of another replica's files. Each may be late, and
sender, receiver and gateway may each have another version of the catalog.

## The options

None but the last was built. They were judged by the races that each leaves.

| option | why not |
| --- | --- |
| New bands at each change, as after a force | The simplest and safe, but every sample is gone for a whole backfill, also for the columns that did not change. |
| Strip by the table's flag, and refill the column in place | A snapshot raises its keys' floor, so a replica that is being refilled answers at no watermark. The twins would have to take turns, and a lone replica could not. |
| Let a shard's set of missing cells only grow, and mark each message with its sender's set | It frees the logs at once. But a replica that is behind can get a stripped catch-up for times that a gateway with an older catalog still reads. So it needs a mark in three messages, a sticky set in each store's manifest, a check at each read, and a rule for controllers that go back in time. Old values also stay until their blocks are rewritten. |
| **A shard's cells never change. A change builds new shards beside the old ones.** | Chosen. |

An id that is never reused then fixes what a shard holds, as it does for a band. No message has a mark, and no rule depends on whose catalog is newer. Splits already build shards beside serving ones, so
the controllers gained one method. Two things remain:

- **The change log is shared.** It leaves out only the cells that no shard wants. A tablet records for each cell until when its log lacked it, and that time bounds `completeFrom` for a shard that needs the cell. One time for all cells would not do: the
  serving shard would then need a snapshot whenever another column came back.
- **A server may hold both shards,** and picks a replica by table and keys. So a read names its shard's cells.

**What it costs.** Leaving a column out takes a backfill too, and until that ends the logs and the old shards still carry it. The sample servers need room for both generations.

A new shard usually takes over only once it covers the retention, so that `read_at` works across the switch. That would refuse a column of a tiny table for two minutes. So shards that are filled within 30 s of
the change take over at once, and `read_at` cannot reach back across it, as after a rename. Later ones wait, since a read that failed hours after the statement would surprise.

## How it was checked

`UnsampledFaultsTest` fails if any one of three rules is taken out: the bound on `completeFrom`, the match of a read's cells with its replica's, and the choice of donors by their cells. One simulated seed in five toggles the column, and 16 of those passed.
A row without its value names no write, so there the checker accepts any timestamp that a write of unknown outcome, or an excused loss, could explain.

On real processes, 150 s of single and 400-row updates ran beside 33 changes of the option, 21 splits and merges, and three kills. 3,655 answers were all right, 38 audits found no mismatch, and the
queries of the other columns never failed.

## Rows of 60 kB

`bench/schema-costs`: 4,000 rows of text from 2,000 words, eight connections, a 100% sample, three tablet servers and two sample servers on an idle machine of 32 cores. Three runs of each commit in turn.
Ranges are over the runs. Disk writes are those of all servers of a role, for one row. Flushes fall into whichever stage is running, so they are rough.

| | 40 bytes | 60 kB, sampled | 60 kB, unsampled |
| --- | --- | --- | --- |
| insert | 2.4 to 2.6 s | 4.9 s | 4.2 to 4.9 s |
| backfill | 0.2 to 0.3 s | 2.5 to 2.7 s | 2.0 to 2.1 s |
| the sample servers' disk writes; CPU | 0.1 kB; 70 to 93 µs | 143 to 145 kB; 1.7 to 1.9 ms | 0.1 kB; 90 to 115 µs |
| set a number in each row | 2.5 to 2.8 s | 3.8 to 4.3 s | 2.4 to 2.7 s |
| the tablet servers' disk writes | 3.7 to 4.7 kB | 396 to 423 kB | 49 to 84 kB |
| the sample servers' disk writes; CPU | 0.0 kB; 313 to 355 µs | 115 to 147 kB; 1.5 to 1.8 ms | 0.0 kB; 278 to 330 µs |
| an exact count by status | 26 to 27 ms | 267 to 294 ms | 268 to 347 ms |
| sampling the body again; leaving it out again | | | 3.3 to 3.7 s; 2.6 to 2.8 s |

**The worst cost was the leader's help.** A leader puts the stored rows that an entry depends on into the entry, which spares each follower a read. For a wide row that is 60 kB on the network twice, and in three
synced logs, uncompressed. Rows above 4 kB are now left for each replica to read. That change alone, where the table above is after it:

| setting a number | before | after |
| --- | --- | --- |
| no sample: disk writes; time | 255 to 267 kB; 2.9 to 4.4 s | 76 to 96 kB; 2.5 to 2.8 s |
| unsampled body | 365 to 374 kB; 3.1 to 3.3 s | 49 to 84 kB; 2.4 to 2.7 s |
| sampled body | 623 to 687 kB; 4.4 to 6.0 s | 396 to 423 kB; 3.8 to 4.3 s |

The bound of 4 kB is an estimate of where three copies cost as much as two reads. It was not tuned, and the followers' reads were not timed with rows that are not in the page cache.

## What stands in the way

A row is one value in the store. So the least that a small update can write is the compressed row on three replicas, and nothing else is left. PostgreSQL logs 230 bytes. An exact count must
likewise decompress every page: it takes 126 to 166 µs of CPU a row, against 4 to 6 for a narrow one. A backfill reads the bodies that it leaves out, and is paced by what it reads.

All three need the wide cells under keys of their own. That is a new format for rows, staged rows, moves, backups and mending, and was not begun.
