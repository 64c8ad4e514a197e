# Sorted runs, shared turns, and a tablet server's memory

This follows [storage-layout.md](storage-layout.md). Figures marked *quiet* are from a 32-core VM that ran nothing else. All
others are single runs on one with a load average of 30 to 100, where the same build varied by a third: they can rank
options that ran at the same time, and little more. `docs/performance.md` has the results.

## Batches

async-profiler on the three tablet servers, in a stretch without compaction: RocksDB's skip list took 30%, reads before
writes 19%, flushes 6%, the log 5%, parsing 1%. Compaction comes on top. A throwaway program then wrote the workload's mix
straight to RocksDB, with the variants of each table running at once. Cells are CPU µs a mutation.

**Sorting first.** An earlier trial had found no gain from it. That was wrong, though we do not know why.

| 1.5 million rows | sort | insert | flush | sum |
| --- | --- | --- | --- | --- |
| as they come | | 3.55 | 0.95 | 4.50 |
| the same, with huge pages for `malloc` | | 3.53 | 0.99 | 4.52 |
| **runs of 25,000, each insert searching on from the last** | 0.45 | 1.16 | 0.45 | 2.06 |
| runs of 100,000 | 0.79 | 0.99 | 0.42 | 2.20 |
| runs of 100,000, searching from the top | 1.01 | 1.37 | 0.31 | 2.69 |

So `BufferedStore` gathers 8 MB and sorts it. That takes some 40 ms, so it left the loop, and a snapshot now takes its place
in the line of runs. The price is that the first scan after many writes waits for the sort. The first buffer was a
`HashMap`: with it the collector took 11% of the CPU, in pauses of 12 to 15 ms three times a second, and the servers were no
cheaper than before. The edits now lie in one array.

**Compaction.** The first four rows have 20 million rows and 12 million mutations. The others have 10 and 14 million, with
buffers and files of half the size.

| | compaction in the load | in the churn | a get | MB |
| --- | --- | --- | --- | --- |
| leveled, 12 files in level 0 | 4.7 | 3.4 | 27 | 5,998 |
| leveled, 20 files, a 3 GB first level | 2.3 | 3.7 | 36 | 6,189 |
| universal | 3.9 | 1.2 | 29 | 6,559 |
| universal again, when a full compaction fell in the churn | 2.5 | 4.9 | 38 | 6,483 |
| half size: 12 files, 4 kB blocks (as it was) | 4.5 | 4.5 | 28 | 3,314 |
| half size: **24 files, 8 kB blocks, shared prefixes in the index** | 2.9 | 2.8 | 35 | 3,684 |
| the same without compression | 2.3 | 2.5 | 37 | 4,255 |
| the same with LZ4's fastest setting | 2.3 | 2.8 | 36 | 4,253 |
| the same without compression, level 0 straight into the last | 2.6 | 3.7 | 41 | 3,661 |

The choice saves 1.7 µs on each of three replicas, and costs 7 µs a read and a tenth more disk. Universal compaction's
first figure was luck, and it still needs room for a second copy of the store.

**Reads.** A get costs as much as everything else that a mutation needs. Puts never read. Deletes did, only to say whether there
was a row, so `Write.erase` now deletes without saying; the benchmark uses it, and 11% of its mutations read instead of 26%.
SQL's `DELETE` must count rows, and still reads. Partial updates could be RocksDB merges, but the Java binding cannot run a merge
operator of ours. Two wrong guesses: reading with `fill_cache` off also keeps filters and indexes out of the cache, and a larger
cache is no faster (a get took 28 µs with 128 MB, and 18 with 64 MB of which nine tenths may go to filters and indexes).

**What is left**, at 3 million rows: sorting and inserting 20%, compaction 17%, reads 13%, applying 12%, the log 5%, flushes 5%.
No one item is large. The next step would be to write the sorted runs as files and skip the memtable, or to compact on the leader only.

## Single writes and their waits

A write's cost is mostly wake-ups, packets and syncs, which writes that go together share. Turns were already 2 ms apart, but
each node kept its own time, so it synced once for itself and again for each peer; and the JDK's selector rounds timers up to a
millisecond. With 32 clients that each wait for their answer, all servers, compilers left out:

| | syncs a write | µs a write | writes a second |
| --- | --- | --- | --- |
| each node's own turns, syncs 1 ms apart (commit 1896244) | 0.28 | 276 | 7,900 |
| shared turns of 2 ms, syncing at once (colder JVMs) | 0.37 | 351 | 5,500 |
| the same, syncing after 300 µs (colder JVMs) | 0.25 | 327 | 6,800 |
| the same, warm | 0.24 | 280 | 8,600 |
| **turns that double until a commit fits in one** | 0.15 | 218 | 7,500 |
| the same with huge pages for the heap and `malloc` | 0.14 | 239 | 7,200 |

Sharing the instants gained nothing by itself: a commit and a client's reply took just over 2 ms, so the clients fell into two
groups that took turns. Doubling keeps the instants shared, as every longer grid lies on the shorter ones.

**Pacing stays, and it costs latency.** *Quiet*, six servers, 20,000 writes a second in open loop on 500,000 rows, one unchecked
run each. Both are settings, so there is no losing commit.

| | write p50, ms | p99 | writes a CPU-second, tablet servers |
| --- | --- | --- | --- |
| **paced** | 5.4 | 10.5 | 5,342 |
| `tablet.proposal_interval=0ms`, `replication.sync_delay=0ms` | 2.6 | 7.6 | 3,358 |

It buys 59% more writes a CPU-second for 3 ms, and so misses the target of 10 ms where no pacing would meet it at this size. We
kept it because real machines ran out of CPU first. More than one append in flight was not built.

Letting the check of leadership for point reads ride on the turns' messages saved 2% of the loop's CPU, which is noise, and raised a
read's p50 from 9 to 15 ms. It was dropped.

## The tail

**Compactions ahead of the log.** Beside six threads that wrote 64 MB files as RocksDB does, a small sync took 72 and 70 ms at p99.
With each waiting for its previous megabyte (`strict_bytes_per_sync`) it took 23 and 10, and they were no slower. Pacing the
deletion of files did less (23 and 10, against 12 and 7), and was not built.

**Backfills.** Their pace went from 32 to 128 MB a second, since at 20 million rows the throttle alone took a second. It still takes
2.0 s (*quiet*): a server reads a chunk, sends it, and waits, one at a time. Write p99 rose from 7 to 17 ms meanwhile. The message of
2 MB was built on the loop, and is now built by the reader; after that, at 4 million rows, p99 still rose from 6 to 11 ms.

**The cost of a sample** was lost among compactions when one long phase was compared with another. The benchmark now drops and makes the
sample many times, and gives a confidence interval. Sixteen cycles resolve it to 4 points, still more than the target of 3.

## Memory

G1 kept a tablet server's heap at 60 to 120 MB and marked it every few seconds, with a pause of up to 14 ms each time. With 200 MB
for young objects there were a fifth as many pauses. So the heap now keeps 60% free, and a full collection after 30 idle seconds
gives it back; a concurrent one left 140 to 300 MB. The cache went from 128 to 64 MB.

Idle, that gives 317 to 337 MB, from 350 to 460, and the target of 256 is still missed: a fresh server has 143 MB, and the full cache adds 64. The peak
under a bulk load **rose** from 525 to 876 MB.

## A mistake in the measurement

PostgreSQL's first run at 20 million rows was given 11 minutes, needed more, and its output was lost in a pipe's buffer. For a while the only ratios were from
4 million rows on a busy machine: 1.85 in batches, 1.89 singly and 9.8 for a backfill.

A busy machine flatters us, since PostgreSQL's many processes suffer more. At 20 million rows the same code had ratios of 2.27 and 3.18 on a shared machine, and
2.06 and 2.60 on a quiet one. `docs/performance.md` has the quiet run. Its rounds are short beside a compaction, which is probably why ours range from 28,900 to
48,800 a CPU-second, and why only their total should be read.
