# Column blocks in place of DuckDB

The [DuckDB store](sample-store.md) made every scan join the base with its signed changes, at three times plain DuckDB's
cost. It lost its last minutes at a crash, so two crashed replicas refused reads for 10 to 32 s. It took 72,000 rows a second
in a backfill. And users' SQL shared a process and a memory limit with the store. Its last commit is the parent of 5f5f742.

All figures here are single runs on a shared 32-core machine, at the load averages given. Options without figures were
weighed by calculation and not built.

## Deaths, not versions with an end

| option | why not |
| --- | --- |
| A `valid_to` column | Blocks would be mutable, and each scan would read 16 more bytes a row. |
| A new bitmap for each block at each tick | At 0.3% a minute, 20 million rows have 50 changes a tick in 50 different blocks: 8 MB a second of copies, and 2,400 sets to keep for the retention. |
| A bitmap as of the floor, and a list of deaths | Chosen. A block has about 500 deaths in the retention, so the scanning thread makes its bitmap from a copy and 500 steps. The same list gives the rows removed between two watermarks. |

A fold therefore copies no row. Rows carry their deaths with them when compaction moves them, so it never waits for a fold.

## Finding the replaced row

A change names the old version's commit timestamp, and a block knows its range of keys and of commits. That leaves one
block of the base, or a few of changes, so no index of the whole shard is needed. Each block has a table from hash and
timestamp to row, at 2.5 bytes a row. The DuckDB store kept a second, secret hash of 8 bytes a row because a writer can make
XXH3 collide. Here a collision shows as two candidates, and only then are the keys read.

## A checkpoint, not a journal

We set out to write a journal of changes. Replaying 150 s of them at 10,000 a second in a cold JVM would itself miss the 3 s,
so the blocks of changes and the deaths had to be saved anyway. Once they are, a journal only covers the seconds since, which the
source's change log already has. So there is one way to be durable: a manifest, written whole. It is a few MB for 20 million
rows (calculated), once for each 10,000 changes. A marker in the queue makes it match the frontiers exactly, and the
lineage is saved just before it, so what survives a crash is never ahead of its witness.

This also took the sync out of each snapshot chunk, and made a full disk harmless for a while: the checkpoint fails and the
store goes on.

## Order of key, kept by sweeps

Left alone, churn turns the whole table into blocks in order of time within six hours, and filters on the key stop skipping.
Sorting by time had shown no gain in the prototypes. A merge of the whole shard would empty every cache of derived columns at
once. A sweep rewrites one block of the base with the changed rows of its keys. It is planned from each 1,024th key of the
blocks of changes, which is in the footer, so planning reads no column. `CompactionTest` turns 400,000 rows over one and a half
times, and holds it to seven copies a change and 1.75 stored rows for each key.

A wrong guess: merging 16 neighbouring chunks whenever there were that many gave blocks of 32,000 rows that then counted as
full. Chunks are now gathered early only while the result is still short.

## When to code a column

A rule on the share of repeats in the first block fails for a million values drawn evenly, which repeat 3% of the time in
64,000 rows. The size of a dictionary divided by its share of repeats estimates twice the number of values, however early.
No dictionary is judged below 131,072 entries, because generated data often runs through its values in a cycle. The price
is that a unique column's first rows are coded and then copied once.

## Freeing memory

With memory left to the collector, a deleted file keeps its disk space until an old collection happens to run. With one
epoch for all readers, one slow cursor holds every short block made since. Each block has the span of time in which it was in
use, each view the moment at which it opened, and a block is freed when no view's moment is in its span.

## Filling a replica

One replica of 8 million crawl rows (270 bytes each) with three bands, from three tablet servers on loopback. The store's threads
have a low priority, so the load counts heavily, and the steps cannot be told apart well.

| step | load average | rows a second | the server's CPU, s |
| --- | --- | --- | --- |
| the first version, under a profiler | 108 | 72,000 | 142 |
| the sender reads ahead; values are not copied into growing arrays | 40 | 217,000 | 85 |
| a chunk is encoded on four threads | 52 | 211,000 | 86 |
| a checkpoint for 5 million rows, not 500,000; chunk files deleted when merged | 55 | 310,000 | 92 |

In the third step, checkpoints took 11.5 of the 38 s, syncing uncompressed chunks that were about to be merged away. The first version
took 170,000 of the corpus's documents a second on quiet machines of 8 cores. The loop parses and checks each chunk, at 1.8 µs a row
here, so it is the next limit. Copying the twin's files avoids that, and [came later](refilling.md).

The shard took 138 bytes a row on disk, and the whole server 17 MB of live heap.
