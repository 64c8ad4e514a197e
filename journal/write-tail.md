# The tail of a write: hot keys, backfills and restarts

This follows [write-cost.md](write-cost.md). All figures are from 8 cores of a 32-core VM with a load average of 20 to 100 and a
disk that others used. The same build varied by a factor of two, so they show directions. `docs/performance.md` has the results.

## Write p99

The slice had 12 ms, with a p50 of 5.6. Pacing took the blame, but its turns of 4 ms explain only the median. The tail was about
two round trips, and that is what a write to a hot key paid: it waited in the client until the last write to its key was answered.

- **Pacing by CPU load** was not built. A server of the slice is as busy as one under `bench/writes`' 32 clients, so no
  honest rule paces one and not the other.
- **A write names the one that it follows** (`Mutation.follows`), and leaves at once. [The first design](client-batching.md) had
  rejected ordering at the tablet because splits leave gaps in a sequence. Naming one mutation has no gaps, and the retry records
  already say whether it was applied. The simulator had never checked this order; now it does, and without the tablet's test 83 of
  100 seeds fail.
- **Turns follow the median commit**, since one pause moved the mean enough to double them.
- **The client's turn** is a third of what the round trip takes over 2 ms, and was a third of all of it.

Half a slice: 3 tablet servers, 10,000 writes a second on 500,000 rows, 20 s, unchecked. Runs with the same letter ran at the
same time, and starved each other of CPU. The others ran in turn.

| | p50, ms | p99 | writes a CPU-second, tablet servers |
| --- | --- | --- | --- |
| before (559dd4e) | 4.9, 5.1, 3.6 | 9.3, 22.9, 7.8 | 5,674, 6,111, 5,539 |
| following, and the median (2768987) | 4.1, 4.1, 4.1 | 10.0, 15.0, 9.2 | 5,565, 5,638, 5,421 |
| the same with `replication.sync_delay=600us` | 5.0 | 8.8 | 6,311 |
| and the shorter client turn (21a996d) | 3.6 | 8.3 | 5,265 |
| before: a, b | 6.8, 6.7 | 18.6, 19.1 | 6,262, 6,383 |
| all three: a, b | 6.3, 6.0 | 16.9, 15.9 | 6,272, 5,829 |

So the gain is about 2 ms at p99, which is less than the noise between runs, for up to 9% more CPU in open loop. In closed loop, at the
same time, three rounds gave 3,524, 4,490 and 4,721 writes a CPU-second before, and 3,828, 4,593 and 4,995 after. There a `sync_delay` of
700 µs saved 4% in two rounds of three, and fixed turns of 4 ms nothing.

## Backfills

The guess was that a server is slow because it reads, sends and waits in turn. At 8 million rows a backfill took 650 ms, in which a
tablet server read for 50, and the sample server's one writing thread appended and committed for 430. The servers' chunks already
overlap there, so a second chunk in flight was not built. The limit is DuckDB's appender, at about 5 µs a row.

For the writes beside it, the tablets' loop spent 5 ms on each chunk, encoding and sending it to two replicas. Calls on the bulk lane now have
their own thread. In one pair of runs, p99 during and before went from 10.3 and 4.5 ms to 9.2 and 4.0, so **the ratio did not move**. It was
not the disk either: with all files in memory it was 7.6 and 3.4. The three loops waited for a core for 180 to 400 ms in each backfill of 330 to
550 ms, which hides any other cause on so few cores.

## A restarted server

While it applies what it missed, its loop is held for 250 to 1,900 ms at a time, over some 5 s at 25,000 writes a second. The controllers could
hand it leaders a second after its start, and now wait until all its replicas have kept up for 3 s. The slice's wait of 860 ms did not recur
on half a slice, with or without this. The slowest write after the restart took 268, 208 and 175 ms before, and 141 and 186 after, when the leaders
came back. That remainder is probably the first run of a leader's code, and was not traced.

The slice's stall of 1.6 s at 120,000 writes a second was not reproduced. A slow sync, a held loop and writes held for the store now each log a warning.

## The store again

One replica's store under the workload's mix, at a quarter of the size of the benchmark, all variants at once. CPU µs.

| 5 million rows, 7 million mutations | sort and insert | flush | compaction | a get | MB |
| --- | --- | --- | --- | --- | --- |
| as it was | 1.45 | 0.49 | 2.50 | 27 | 1,738 |
| filters not in parts | 1.50 | 0.56 | 2.65 | 19 | 1,727 |
| parts of 32 kB instead of 4 | 1.49 | 0.53 | 2.57 | 24 | 1,747 |
| levels 4 times apart instead of 10 | 1.46 | 0.52 | 2.49 | 28 | 1,740 |
| no compression | 1.51 | 0.53 | 2.18 | 28 | 2,055 |
| universal compaction | 1.52 | 0.52 | 2.03 | 29 | 1,796 |

Whole filters would be read again and again once a store outgrows the cache. **Parts of 16 kB** took 7 to 15% off a get in four
pairs, also with a sixth of the cache. Larger write buffers and a wider level 0 could not be judged, as a run held too few compactions.

Writing sorted runs as files would save about 1.2 µs on each replica. But rows and a tablet's progress must become durable together,
and the Java binding ingests into one column family at a time.

**Memory.** The reused write batch kept the memory of its largest run, and is now freed at a flush. With that, a cache of 48 MB instead of 64, and a smaller
least heap, three servers idled at 245, 246 and 274 MiB after a load and churn, and had peaked at 674 to 762.

## Beside PostgreSQL

One run of both at 4 million rows, with 2.5 million mutations a round, gave 38,000 against 16,800 a CPU-second in batches, 5,980 against
2,720 singly, and backfills of 0.48 against 4.3 s. With rounds of 0.8 million, which leave it less to vacuum, PostgreSQL did
21,300 to 22,300 and 2,900 to 3,000.

Its three copies and their logs would take over 65 GB at 20 million rows. `--postgres-tables /dev/shm` leaves only the logs on disk, and can only favour it.
Checkpoints then need no spreading, and short ones let a standby drop its log sooner: at 4 million rows the peak went from 12.5 GB to 7.6 with
`checkpoint_completion_target=0.2` and a `max_wal_size` that leaves as much log between two checkpoints.

## On the whole slice

The first run of all this on 40 million rows had a write p99 of 21 ms, against 12 before, and we suspected the smaller cache. It was cut short before its
check. Three checked runs of the same servers on another machine then had 4.2, 7.7 and 6.8 ms, so the machine decides more than these changes do. Even
those three, within half an hour, needed 2.8, 3.6 and 4.2 cores for the same writes. Only [the alternation with the baseline](baseline-against-tuned.md)
compares versions.

The wait after a restart did not recur. At saturation no write was held for the store, and the loops logged stalls of up to 460 ms while the servers
used 11 of 28 cores. We did not find whether a loop or the load generator gave out first.
