# The store at 50 GB, balance by disk, and repair

All runs are from one virtual machine of 8 cores with one disk of 255 MB/s. "Before" is da31aeb2.

## Write amplification

**The problem.** A model of a full server wrote 7 to 9 bytes for each of the user's, against a target of 4, with at most 1.5 times
the live data on disk. `bench/store` is that model at 1/64 of the size. These cells are one run each, five or six at once, with the
workload's rows and mix at 100,000 changes a second. CPU is µs a row in inserts, flushes and compactions.

| | load: amplification | churn: amplification; CPU | peak disk ÷ live |
| --- | --- | --- | --- |
| before: buffers of 64 MB, LZ4 in the last level | 5.4 | 7.0; 14.7 | 1.37 |
| LZ4 in every level | 3.8 | 5.6; 15.9 | 1.31 |
| buffers of 128 MB alone, debt of 48 buffers | 4.1 | 5.5; 12.1 | 1.37 |
| both | 3.2 | 4.2; 12.7 | 1.39 |
| **both, and merging the keys in turn** | 3.3 | 4.0; 12.7 | 1.35 |
| the same with a debt of 64 buffers | 3.1 | 3.9; 10.9 | 1.54 |
| that with 28; 32 files in level 0 | 3.0; 3.0 | 4.0; 4.0 | 1.51; 1.38 |
| 32 files, and LZ4 at a faster setting | 3.3 | 4.4; 10.3 | 1.45 |
| both, with a debt of 96 buffers | 3.1 | 3.9; 11.5 | 1.50 |
| that with a first level of 96 buffers, and levels 8 times apart | 3.2 | 3.8; 10.5 | 1.67 |
| the same with 32 files, and levels 5 times apart | 2.8 | 3.9; 11.0 | 1.65 |
| the same with zstd in the last level, which is 22% smaller | 2.6 | 3.5; 11.8 | 1.84 |
| LZ4, buffers of 256 MB | 2.3 | 3.2; 9.7 | 1.75 |

The peak is noisy, as it depends on how far compactions are behind. Everything well under 4 breaks the bound on the disk, because a merge of
level 0 needs room for a second copy of its inputs.

The final code was then run three times beside the old, all at once, at 70,000 changes a second: **4.53, 4.58 and 4.60 against 7.30, 7.32 and 7.35**, with peaks of 1.26 to 1.33
against 1.20 to 1.22. So the target of 4 is missed. The table's 4.0 was probably flattered by its rate, at which compactions fall behind and merge more at a time.
Rows that do not compress, overwritten evenly, gave 7.8 and a peak of 1.64, against 8.4 and 1.40 before.

A get took 24 to 41 µs in all variants, in no order that meant anything. Whole filters in place of partitioned ones did not stand out (26, 29
and 25), and the library has no symbols to profile with. **Gets are no cheaper.**

**Larger buffers used not to fill**, since the log asks for a flush when it is trimmed, and knew nothing of the flushes that RocksDB made by itself.
Now the store says when a flush is due and the log makes it, and the log keeps 512 MB. A restart may replay twice as much; that was not timed.

**Not built.** Tiers above one level, merged down a slice at a time through `CompactFiles`, come to about 3.4 on paper. But that call does not cut
files at the boundaries of the level below, as far as we recall RocksDB's source. One sparse file could then span a cold table of any size, and its slice would need
room for a second copy of that. Values apart from keys lost [at this row size](storage-layout.md), and were not tried again. `COPY` does not
ingest files: its rows must pass through the log, and come in no order.

## A bulk load with a 100% sample

Two faults were found by reading. The change log's buffer was a quarter of the rows', and the families are flushed together, so the rows were
flushed in files of 16 MB. And a cut of the change log is one tombstone from its start, so each merge of its four files in level 0 rewrote the whole
log. It now shares the buffer, waits for eight files, and is not compressed. These were not timed apart.

`bench/bulk-load` with 900,000 rows, a change log of 256 MB and all files in memory, alternately: **99, 141 and 138 µs a row against 114, 183 and 169**. The newer build also
has the new Raft core and other work on writes, so not all of that is the store's. The machine drifted by more than the gain.

## Balance by disk

Load counted bytes for a fifth and knew no disk's size. A server only stopped taking replicas with 512 MB left, and nothing moved off it.

- **Free space is the wrong signal.** It swings with each compaction, and comes back late after a move. Capacity, the store's files plus the free
  space, changes with neither. The planner sets it against the tablets' bytes, which its own decisions change at once.
- **Wrong guess: only a server under the lower mark may take a replica.** A small disk stuck at 81% against a mean of 73%, since the only two such servers already
  held all its tablets. Now any clearly emptier one may.
- **Servers that share a file system** moved replicas to each other as it filled, which only took more of it. They now report its device.
- **A move crawled under a bulk load**, where 10 MB took 18 s on starved cores. Each chunk waited for the store to have no backlog. Now each file does.
- **A compaction took the last quarter of the small disk**, and the server halted. None now begins without room, except those that free deleted rows.

On the planners alone, a table that grew to 73% of five disks of 100 GB and one of 20 GB took 93 moves, of a least 76, and none back.

On real processes, 7 million rows were loaded at full speed onto four tmpfs of 4,000 MB and one of 1,200 MB, which they fill in under a minute. One run each:

| | |
| --- | --- |
| before | The small disk filled with the others at about 30%, and the load failed with 35,394 errors `53100`. |
| balance by disk | Five replicas were sent away, and then a compaction halted the small server. The load and `check` passed. |
| and compactions that wait for room | Seven of its 24 replicas left, and it stayed up. But it still reached 100% for a moment, and the load failed with 7,110 errors `53100` and 1,887 `40003`. |

**So a load this fast can still fill a disk.** The likely cause is the compaction that frees a moved replica, which takes all of level 0 along and is not held for room.
Next: hold that too unless most of its input is deleted, and slow the writes of a crowded server's tablets. At full size there are tens of minutes between the mark and a full disk, not 25 s.

## Repair

**The problem.** 7.6 GB took 83 s on nine servers. The planners showed two causes, with 100 replicas on the lost server:

| | before | now |
| --- | --- | --- |
| of nine servers, its tablets that lie on its commonest pair of peers | 97 | 13 |
| copies that begin at once, in a team of seven | 9 | 23 |
| lost replicas that go to an empty replacement | 99 | 33 |
| moves in all, in that case | 100 | 160 |

Ties between equally loaded servers always fell the same way, so a server had six peers in name and two in fact, and those were the only sources. The price
of spreading is more distinct sets of three within a team, so three failures in one team more surely share a tablet. Pairs are as before. Giving each
repair to the least busy peer was tried first: it kept all of them in the team, and the balancer's later moves raised the mean of peers from 6.3 to 7.8.

Large snapshots are now written to table files and ingested, and a server receives at 128 MB/s instead of 64. Shipping the sender's own files is not possible as
they are, since each holds many tablets.

**No gain could be measured.** `bench/repair` runs seven tablet servers, freshly started, on 8 cores that are then saturated, much of it by the compilers. With 847 MB and
3,000 writes a second, from one copy of the data, which had the old placement:

| | seconds | write p99, ms |
| --- | --- | --- |
| before | 12.4, 16.5 | 163, 313 |
| now, with merges of tablets held off | 14.2, 13.5, 12.8 | 212, 229, 193 |

The two builds also differ in their Raft core, the runs did not alternate, and only the first row's went through `check`. With merges on, and a table that its load had split into
small tablets, one run took 48 s at a p99 of 954 ms, and passed `check`. In a repeat, merges were copying tablets during the repair. The paces allow 50 GB in a little over a minute
on six machines; that needs a run on separate ones.
