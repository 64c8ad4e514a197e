# The layout of a sample shard

The prototype chose a base in a file with signed changes in memory: applying a batch took 4 ms at p50, against 14 ms with
both in one file and 41 ms with `valid_from` and `valid_to` (prototype figures). These are the decisions that came after.

## Appends do not touch DuckDB

In the prototype, appends failed beside a query that ran out of memory, and the worst stall was 101 ms. Either would hold
the watermark back for every analyst. So an append only adds to a Java queue, and the frontier moves at once. Whoever
needs the rows first drains the queue, in a transaction that can be tried again. With both sample servers saturated and
panels waiting 14 s, changes were still applied 12 ms after their tick at p50.

## One cut, not a floor for each range

The design filters signed rows by their range's floor, which during a backfill is thousands of ranges in every query. One
cut for the band is enough, except in one case. A snapshot can arrive late with a timestamp below a cut that was already
folded, and its range then gets changes below the cut that the base lacks. Each signed row therefore has a second
timestamp, `_due`, the larger of its own and one above the cut. We believed that the random histories covered this.
Of five bugs planted to check them, they caught four and missed this one, so it now has a test of its own.

DuckDB cannot commit to two databases at once, so the base and the changes cannot switch together. Rather than lock
readers out during a fold's commit, a read takes the cut from the base's file in the same statement as the base.

## Naming a version

A fold and a live scan match each −1 row with the version that it removes. Joining on the URL is slow. The sampling hash
and the commit timestamp would do by accident, but XXH3 is not collision-resistant and one request gives many keys the
same timestamp, so a writer could make a fold delete the wrong row. A 64-bit hash of both alone would collide by chance
in about 3% of years for a shard of 20 million rows (calculated). We store a second hash of the key with a secret seed,
8 bytes a row, and join on it and the timestamp. A fold also counts its matches, which is a free check of the replica.

## Errors from rows that are gone

The prototype warned that signed sums run expressions on dead rows. We had assumed that an anti-join was safe from that.
It is not: DuckDB pushes a filter below the join, and a cast failed on a deleted row. `OFFSET 0` stops the push, but also
loses the pruning. So the quick plan runs first, and the strict one only after an error.

## One table of changes for all bands

The first version had a table for each band and minute. On the real workload a refresh of the largest sample then read
three to six tables, and a trace of its statements showed that the union, not the rows, was the cost.

| 91,000 signed rows, CPU for the refresh's statement, loaded machine | ms |
| --- | --- |
| three tables | 8.0 |
| one table | 4.1 |
| one table, the SQL flattened by hand | 3.8 |
| three tables, 16 optimizer passes off | 7.3 |
| three tables, background allocator threads or a block allocator | 7.7 |

The last three were wrong guesses. All bands now share generations of four minutes. The price is that folded changes stay
in memory for up to that long, and that a small sample's refresh skips over the large band's rows. The layout with a table
for each band is in commit 3ae6c11.

## Not storing the encoded key

Ranges are bounded by arbitrary bytes, so the first version kept each row's encoded key beside its columns. On 2 million
crawl rows that was 21 of 164 bytes a row. It also slowed panels that filter on a key prefix, which read both copies: 83 ms
against 25 ms for the other new panels. `KeyConditions` now turns any bound into SQL on the key's own columns. It depends on
the key encoding, so its test compares it with `KeyRange.contains` for every key type, on bounds that are cut short or
lengthened. The version with the key is commit a57edf0.

## Folds and the tail

On 2 million rows with 3% churn a minute, a fold with its checkpoint took 0.15 to 0.9 s on one thread. Scans that ran during
30 such folds took 17 ms at p50 and 28 ms at p99, against 16 ms at p50 between them, so a fold blocks no read. It can only
take cores, and it now gets half of them at most. Deleted rows stay in the file until their row groups can be merged: the
same run went from 69 bytes a row to a steady 98.

## Bytes under churn

A new sample of crawl rows takes 146 bytes a row, against a target of 150. After 2.7 million mutations of 4 million rows, at 3% a minute, the files took 196: 15% more
rows were stored than were live, and 13% of the blocks were free for reuse. DuckDB rewrites row groups only when four fit in three, so about a quarter must be dead.

| option | verdict |
| --- | --- |
| Rewrite sooner | To stay under 150, a row group would be written again for every 3% of it that changes (calculated). Not built. |
| Zstandard for the columns | 161 bytes a row instead of 146, and a text search took 60% longer. |
| Drop the stored hash | It saves 8 bytes, and every rate between two bands would have to hash each key again. Not built. |

## A second table for the small bands

One table for all bands made the small samples pay for the largest. A minute's changes of the smallest band took 2.7 ms to total in the shared
table and 1.0 ms in a table of their own (300,000 signed rows, a loaded machine), and two panels in three are on a small sample. A table for
each band had lost to the cost of unions, so the small bands' rows are stored twice instead: a tenth more changes, and one table for any read.

## Folding in order of key

A table that is loaded while it has samples reaches the base through folds, in the order of arrival, so a read of some keys skipped no row
group. With each fold sorted, listing 800 keys of 2 million fell from about 135 ms of CPU to 55. A steady fold is smaller than a row group,
so the gain fades as the rows churn.

## Snapshots share their commits

Making three samples of an empty table with 400 tablets took 134 s: 1,200 chunks, each with its own transaction and fsync. Every tablet
server sends at once, so the chunks that wait now go into one transaction. Those that overlap an earlier one wait for the next.
With 400 tablets on 12 servers, held to ten cores, it then took 14 s and 404 commits on a sample server. The first figure is from 50 servers on an
overloaded machine, so the two are not a comparison. Each server sends one chunk at a time, so a commit can hold more the more servers there are.

## Catching up

Storing a change took 8 µs on one thread for each shard, so a queue of over 2 MB is now split among the cores. With the whole cluster held to
ten cores of a busy machine, 600,000 changes still took 4.6 and 6.5 s, as eight or nine of those cores were in use, half of them by tablet
servers reading their logs. About three fifths of storing is inside DuckDB, so a faster encoder would gain little.
