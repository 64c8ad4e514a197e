# Storage layout and the cost of a write

**The problem.** The target is twice PostgreSQL's mutations a CPU-second. At `baseline` we did 0.8 times in batches and 1.1
times singly (`bench/writes`, 3 million rows). The work on this page ended at 1.4 and 1.7. [Later work](write-cost.md)
changed some of the options below. `docs/performance.md` has the runs.

## Strata

Rows are stored by stratum, then key. The prototype figures were 5.5–5.7 µs a row against 4.7–5.0 by key alone, and
0.09–0.13 s against 4.9–6.2 s to extract a 1% sample of 20 million rows. We kept its three strata and did not measure
others. They paid once more: stratum 0 is an even sample of a tablet, so the key that halves it is found from 1/64 of it.

## RocksDB's options

A throwaway program wrote 300-byte rows in the workload's mix straight to RocksDB, with several variants running at once on a
busy machine, one run each. CPU µs, compaction included; about 0.5 µs of each is the program's own.

| rows | variant | load | churn | get | MB |
| --- | --- | --- | --- | --- | --- |
| 4M | leveled, LZ4 everywhere, 16 kB blocks (`baseline`) | 11.1 | 10.8 | 23.6 | 1,031 |
| 4M | the same, 4 kB blocks | 12.1 | 11.0 | 20.3 | 1,151 |
| 4M | 4 kB blocks from here on; no compression | 10.6 | 9.7 | 19.4 | 1,501 |
| 4M | no compression, values in blob files | 12.3 | 14.6 | 16.5 | 2,000 |
| 4M | no compression, 12 files in level 0, a 1 GB first level | 7.2 | 8.7 | 18.6 | 1,667 |
| 4M | no compression, universal | 7.4 | 8.1 | 22.5 | 1,740 |
| 8M | `baseline` | 11.3 | 11.6 | 23.0 | 1,849 |
| 8M | **wide level 0, LZ4 in the last level only** | 9.0 | 7.5 | 16.1 | 2,708 |
| 8M | the same with HyperClockCache | 8.9 | 7.8 | 18.9 | 2,708 |
| 8M | universal, LZ4 in the last level only | 7.1 | 8.5 | 18.7 | 2,992 |
| 20M | **wide level 0, LZ4 in the last level only** | 10.0 | 11.5 | 31.5 | 5,138 |
| 20M | universal, LZ4 in the last level only | 9.2 | 10.5 | 39.1 | 5,316 |

Universal compaction saves 1 µs on each of three replicas and loses 8 µs on the quarter of mutations that read, which is
nearly even. It also needs room for a second copy of the store, and rewrites all of it to free a moved tablet. It is kept in
the commit "Try universal compaction". The choice costs up to 46% more disk than `baseline` on a small store.

**Wrong guesses.**

- *Values apart from keys.* At 250 bytes the blob files' garbage collection costs more than the compaction that it saves.
- *Sorting before inserting.* The memtable's skip list is the largest item of the profile (17%), all cache misses. Sorting
  4,000, 16,000 or 50,000 rows first gave 6.7, 6.6 and 7.2 µs, against 6.7 without. Buffers of 8 or 16 MB took 1.2–1.6 µs off the
  writer and added as much to compaction.
- *Memory-mapped reads.* With leveled compaction a get took 122 µs.
- *No decoding on followers.* Parsing is about 1% of the profile, so it was not built.

## Reading once instead of three times

A get costs two to three times a write, and 26% of the workload's mutations (deletes and partial updates) need one. All three
replicas made it. Now the leader reads before it proposes, and puts what it found in the entry. That is right only if no
entry in flight writes the key, so the leader counts those keys, and leaves them to be read at apply, where they are in the
memtable anyway. It also checks that it has itself proposed every entry that is not yet applied: a leader that was just rebuilt
from a snapshot has not. This and the options above took batches from 15,800 to 27,100 a CPU-second; we did not time them apart.

## Single writes

The profile had 42% in the kernel, for fsyncs and socket writes, and 13% in the skip list, since each write also inserted its
retry record and the tablet's progress. `BufferedStore` now keeps only the latest of those. And a busy node proposes for all its
tablets together, every 2 ms. The tablet servers' CPU µs a write, with 32 clients:

| | µs |
| --- | --- |
| `baseline`, 3 million rows | 266, 331, 312 |
| buffered, no pacing, 100,000 rows | 245 |
| buffered, every 1 ms, 100,000 rows | 254 |
| buffered, every 2 ms, 3 million rows | 196, 210, 191 |

A run at 4 ms was cut off by its time limit. PostgreSQL's own pacing, `commit_delay = 1000`, left its CPU as it was (2,596
against 2,491 and 2,556) and halved its throughput.

The first version paced always, which held a lone client to 500 writes a second. Now pacing starts only when work overlaps.
On ten separate machines more than half of the CPU was still the kernel's, since a follower syncs for each peer that writes to
it, so log syncs are paced in the same way, at 1 ms. [Pacing was timed, and changed, later](write-cost.md#single-writes-and-their-waits).

## A flaw in the benchmark

It first reported the batches written with a sample, and gave 1.7 to 2.1 times PostgreSQL. But the run's one large compaction
fell, all three times, in the phase without a sample, which made the sample look as if it saved a quarter of the CPU. The figure
now covers both phases.
