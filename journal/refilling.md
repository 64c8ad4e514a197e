# Filling and refilling a sample replica

A backfill of the corpus's documents ran at about 170,000 rows a second against a target of 500,000. Every lost, moved or split replica
went through it, scanned the source again, and then waited two minutes to have the retention.

All figures are from `bench/refills`, or from its backfill with no load, on 20 million documents (1.9 GB as a shard). The whole cluster and its
load shared one quiet virtual machine of 8 cores, so tablet servers and sample servers took CPU from each other. Each run began with new JVMs.

## Copying files

| option | why not |
| --- | --- |
| The twin sends rows, as a snapshot | It keeps one path, but costs the survivor a decode and the replica an encode, about 5 µs a row, and carries no retention. |
| The twin sends blocks into an open store | Blocks have codes of their shard's dictionaries, so each would be coded again. |
| A whole checkpoint into a closed store | Chosen. Afterwards it is a replica that has restarted, a state that was already tested. |

Nothing changed in the tablets or the controllers. A closed store declines segments, and a tablet that is declined sends no snapshot. The
controllers already switched over when floors and frontiers allowed it, which a copy does at once.

The donor holds its files open. Hard links would have needed cleaning up after a crash, and a lease would not have outlived the store.
The wire has no checksum of its own: the files' checksums also catch what was wrong on the donor's disk. The price is that the replica opens
the copy twice.

Half of a split is the same checkpoint with fewer bits set, so it cost a dozen lines. A merge would have to join two sets of dictionaries, so it copies
one shard and lets the source send the other.

The lineages were the subtle part. A replica that has just set a lost history aside is empty, and its twin may not have heard of the fork yet. It would
copy the lost rows back, under a witness that had already moved on. So an offer is first tried on a copy of the replica's own witness. The
opposite loop, of copying a donor with a defect that only shows later, is broken by the minute in which the source must do the filling.

Two things showed only on real processes. A donor that was still opening its store refused, so a cluster that started with one empty server
went to the source; a request now waits in the donor's queue. And a split of a sample that was under two minutes old waited for the retention after all,
because the donor's floor was later than its twin's. That is right, and was left.

A server that starts with no samples was whole after 17.2, 13.2 and 11.7 s, of which the copy took 12.8, 9.8 and 8.5. That is about 200 MB a second, so the pace of 384 MB
is not the limit here. A split took 16.8 s. The same machine needs 25 to 39 s to fill nine tenths of that from the source, before the wait for the retention.
The survivor's answers were no older than in the ten seconds before, but both stretches have only about 130 answers, and the earlier was still warming up.

## Backfill

The first profile showed encoders idle for two thirds of the time. A tablet server had one chunk in flight, and the replica's loop parsed and checked
each before the encoders saw it. Seconds to add the 100% sample, which is 18 million rows, and CPU seconds:

| step, each on top of the last | seconds | sample server's CPU | tablet servers' CPU |
| --- | --- | --- | --- |
| before, taken in turn with the last row | 38.9, 37.8, 35.9 | 126, 121, 115 | 79, 74, 68 |
| three scans at once; rows travel packed and are parsed by six encoders | 31.7 | 109 | 70 |
| one pass over the rows; neighbours merge without reading keys | 27.9 | 91 | 69 |
| the sender packs as it reads | 33.7, 26.9, 25.1 | 121, 93, 85 | 63, 60, 55 |

The middle rows are single runs, the second on a slightly older base, and the first runs of a series were slower for a reason that we did not find. So only the whole gain is sure.
The 170,000 was never reproduced here: a build of an hour earlier took 52.7 s, once, straight after the load.

Beside 1,000 writes a second the backfill took 28.0 s, and write p99 rose from 10.4 to 21.5 ms. That misses 1.2 times, but the replica was on the same cores and disk as the
source, so this machine cannot say what the scan alone costs.

What was wrong, or did nothing:

- Hashing for the dictionaries topped the profile, so we looked repeats up in a small table first. The samples only moved to the new table's hashing. They were
  cache misses: each column's pass touched 8,000 separate arrays. That change was dropped, and cells are now copied to their column while the row is in the cache. The
  [earlier finding](column-store.md#filling-a-replica) that copying was slower was of arrays that grew.
- Packing the rows first made the sender dearer, with three more cold passes over the chunk. It now packs each row as it is read.
- Three scans at once, measured first under a profiler, seemed to gain nothing (42.8 s against 42.3).

The collector still stops the sample server for an eighth of the time, at the local cluster's heap of 2 GB, and merging chunks into full blocks is a fifth of its samples.

## Catching up

Both replicas were paused for 30 s of 20,000 mutations a second. Each figure is one run.

| step | seconds until an answer is under 500 ms old |
| --- | --- |
| before | 10.9 |
| segments carry no old values, which the column store never read; a backlog is applied on several threads, and merged afterwards | 8.4 |
| the same, on the new replication core | 7.6 |
| a tablet's bands share one pass over its change log | 6.1 |

The target of 2 s is far. In the second run the machine had no idle time, and the compilers of five JVMs were the busiest threads. For the first three seconds under 60,000 changes
a second arrived, which pointed to the passes for the small bands. After that the queue stood at its 64 MB, and about 120,000 a second were applied. Write p99 was 234 ms before the pause and 358 ms
after it, because of a stall of 250 ms every four or five seconds that is there with no fault too, and that we did not trace. Next would be one pass for both replicas, and more than one catch-up in flight.

## Catching up, again

`bench/catch-up` does the same to 500,000 rows of the built-in table, with three tablet servers. Each figure is one run, and an audit then found no mismatch. The writes alone take about five cores.

| | cores | fresh after | CPU until then: sample servers; tablet servers |
| --- | --: | --: | --- |
| 255f98a1, under a profiler | 8 | 13.1 s | 38 s; 46 s |
| the first three changes below, under a profiler | 8 | 6.5 s | 15 s; 28 s |
| 255f98a1 | 14 | 4.1 s | |
| all four, a7c13357 | 14 | 2.2 s | |
| the same, under a profiler | 14 | 2.6 s | 10 s; 21 s |

On 32 cores of their own, in three alternating runs, 255f98a1 was fresh after 2.16, 2.20 and 2.25 s, and 058509ab after **1.70, 1.69 and 1.49 s.** So the target of 2 s is met there, and missed on 14 cores. The old code was far quicker there than the 5.7 and 6.1 s of other set-ups,
so those are no baseline for this one. The later commit has other changes too: over the whole runs its write p99 was 159 to 221 ms against 256 to 340, but its median was 19 ms against 4.5, which we did not trace.

The changes were not timed one by one. The shares are of the first profile.

1. **Finding the replaced versions was 35% of a sample server's CPU,** twice the encoding. The index is four fifths full, so a search passed a dozen slots, and reading each one's hash checked a kilobyte. A key's place among the block's fences now rules out nearly all
   of those rows unread. Each change had also asked every short block through two pointers, and now compares with an array of times. The search fell from about 8 µs a change to 2.
2. **The helpers had a background's priority,** though analysts wait for a backlog. Only snapshots have that now.
3. **A tablet server read for one message at a time.** It now reads up to four tablets at once, while the replica takes a message in less time than its reading took. Many servers that feed one replica each stay at one.
4. **The thread that applies changes also merged their blocks,** for a seventh of the CPU. Merges have their own.

**What stands in the way:** 0.2 to 0.4 s pass before the first catch-up is applied, and then 380,000 changes a second arrive and are stored. A change costs its replica about 8 µs and its tablet server 5, so 14 cores could do it in about 1.5 s.
But two fifths of a tablet server's CPU goes to compiling the path that it has never taken, each replica's changes are read apart, and the busiest server is by our estimate near its pace of 128 MB a second. We did not try a higher pace.

## Why a backfill's chunks failed

On [twenty shards](twenty-shards.md) a backfill read 2.3 billion rows where 1.6 were needed. A block of under 256 kB stayed in memory until it was merged or saved. Blocks stay there on a full disk too, and the store could not tell the two apart:
at 16 MB it stopped merging, so as to leave the memory to changes, and at 64 MB it refused chunks and changes until its next checkpoint, up to 30 s later. The twin's scan went on meanwhile, and all of that was read again.

The metrics of a later run on twenty machines show it. A store's memory stood still for 20 to 50 s with nothing in its intake, and then fell by 64 MB. That backfill had 4,367 failed chunks, and read 526 million rows of 400.
Short blocks now get files once 8 MB wait. `CompactionTest` has the case, in which no merge happened before.

**One machine hides it.** With three tablet servers the chunks are large, and the old code read 5.37 million rows of 5 with no failure, against 5.25 now. Many servers send small chunks.
With `tablet.forward_message_bytes=256kB` the new code read 5.06 million with no failure, in 90 s on crowded cores. The old had not ended when we stopped it after over four minutes, and we lost its counts.

Still to mend: a scan waits a second for both replicas from when it sent a chunk, not from the first answer, and chunks are sized to take up to a second.

## Restarting

After a kill of both replicas, the processes listened in 2.5 to 4.0 s, and gave a fresh answer 3.5, 4.0, 3.7 and 3.0 s after that (4.7 s under analysts). The target is 3 s, and nothing was changed for it.
About 3 s pass before the store is open and whole. No block is scanned. Opening it alone, in a new JVM on a busy machine, took 1.9 s: half to put the dictionaries' 2 MB back into their hash tables with
cold code, and a third to read the manifest, which loads the classes of the protocol and Zstandard. Saving the tables, or building one only when a look-up first needs it, should come next.
