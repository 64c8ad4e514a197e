# The features beside the main job

## The problem

Only the main job had been timed beside a peer. `bench/sql` timed a few statements with no peer and no check of the
answers. `bench/features` replaced it. It uses a table that nothing was tuned to, gives the same operations to SQL, the Java
client and PostgreSQL, and fails unless all three get the same answers and end with the same rows.

Its first run, on four cores, put us behind PostgreSQL almost everywhere: 60 times for a small `import`, 50 for a driver's
batch, 20 for a read by key, 6 for exact aggregates and 3.5 for `COPY FROM`. These are the gaps in the order in which we
looked at them. [The earlier figures](earlier-figures.md#the-other-features-on-040) have the latest run.

## What was changed

Milliseconds before (commit 9781af5) and after, in three alternating runs on four cores that other work shared. The tablets' own write
path changed in between too, so the Java client's load is given as a control.

| 200,000 rows | before | after | |
| --- | --- | --- | --- |
| `COPY FROM` | 2,770, 2,430, 2,540 | 1,350, 1,620, 1,410 | |
| the same rows through the Java client | 1,110, 990, 1,090 | 966, 1,180, 889 | no change |
| `COPY TO` | 783, 530, 471 | 460, 511, 455 | within the noise on so few cores |
| `GROUP BY` | 235, 187, 159 | 167, 177, 151 | within the noise |
| `UPDATE … sqrt(x)` by key | 9.7, 8.1, 12.9 | 7.6, 8.1, 9.0 | |
| the same with warm JVMs, by `pgbench` on one tablet server | 9.2, 9.0, 6.2 | 7.1, 3.9, 4.9 | |
| `minitable --version` | 476, 391, 518 | 240, 226, 356 | |

- **`COPY`.** One thread did 84% of the gateway's work, and a quarter of that was regular expressions for dates. The ISO
  layout now has a parser of its own, which a property test holds to the general one. The session's thread only cuts the
  input into fields; other cores convert them, and the first error in the input is still the one reported. What remains
  is the write, which cannot overlap the parsing, because a bad value in the last row must write nothing.
- **A function in `UPDATE`.** Each statement in DuckDB costs about a millisecond, and making a table for one row took several.
  A lone row was then printed as literals; it now goes as [parameters](#small-statements). Adding `sqrt` to the gateway's interpreter would have mended only the benchmark.
- **Exact aggregates.** A third of a tablet's time went to the driver's appender, which runs and commits an `INSERT` for each
  2,048 rows. A chunk is now one transaction, which helped the driver alone (below) more than it shows here.
- **`import` of Parquet** spent a quarter of its time fetching a Java string for each value. DuckDB now joins a row into one. In three
  alternating runs, 200,000 rows took 4.2, 3.5 and 3.7 s against 5.0, 4.9 and 4.5.
- **The command line** built all its commands by reflection before it ran one.

## The second pass

A driver's batch is in [sql-writes.md](sql-writes.md#batches). For the rest, these are milliseconds before (commit 559dd4e) and
after, in three alternating runs of `bench/features --calls 250 --warm-up-rounds 1` on four cores of a machine with a load average of 30
to 50. The tablets' write path changed in between too.

| 200,000 rows | before | after | |
| --- | --- | --- | --- |
| `count(*)` | 114, 143, 124 | 72, 81, 98 | |
| `GROUP BY` | 160, 206, 180 | 137, 109, 132 | |
| sum with `LIKE` | 166, 198, 170 | 115, 107, 93 | |
| top 10 | 180, 189, 181 | 124, 133, 111 | |
| sum over 100 rows, cold | 15.7, 17.5, 17.7 | 9.3, 11.1, 11.9 | |
| `UPDATE` of all rows | 2,550, 2,570, 2,750 | 2,000, 1,890, 2,120 | the Java client's control did not gain |
| `import` of 100 rows | 783, 842, 768 | 532, 651, 646 | |
| stream all rows | 865, 893, 837 | 771, 725, 883 | the ranges overlap |
| `DELETE` of a sixteenth | 161, 142, 201 | 205, 230, 156 | no gain: it is one tablet's write path |

**Exact queries** made and filled a table for each chunk, on one thread a tablet. Handing rows to DuckDB, for four columns in a test of
the driver alone:

| way | ns a row, four runs |
| --- | --- |
| appender | 696, 537, 390, 573 |
| appender in one transaction | 344, 369, 417, 365 |
| a table function written in Java (chosen) | 254, 140, 206, 189 |

The table function also lets DuckDB's threads share a tablet. Its range is cut at keys of the smallest stratum, which costs a
sixty-fourth of the scan. The strata themselves would not do as pieces, since one holds seven eighths of the rows. A piece is a key range
of a snapshot, so a failed query can be run again for its message with no rows kept. Three tablets already fill four cores, so the table above
shows little of that. With 600,000 rows in two tablets, through `pgbench`, one version after the other:

| ms | before | after |
| --- | --- | --- |
| `count(*)` | 357, 359, 355 | 150, 145, 150 |
| `GROUP BY` | 500, 592, 568 | 232, 214, 274 |
| sum over 100 rows | 11.8, 9.5, 9.5 | 6.0, 6.2, 7.0 |
| an insert: alone; beside two such scans | 1.7; 2.6 | 1.5; 2.4 |
| a group for each row, by a `uuid` and a text | 2,690 | 2,920 |
| eight of those at once | 8,680 | **15,700** |

The last row is a loss that we did not explain. One thread a query took 14,800, so it is not the threads. Chunks of 32 MB instead of 64
took 12,600 and slowed no other query, and were chosen; 16 MB took 12,000 and slowed `GROUP BY` by a third. The driver has no setter for
`uuid`, which now travels as text, and may be the rest.

A sum over 100 rows no longer asks the controllers for its tablet, nor the tablet who leads. What remains is mostly DuckDB's planning:
1.0 ms in a tight loop, and about 2 in a server whose caches are cold. Fetching the rows and adding them up at the gateway would take
about 2 ms in all, still ten times PostgreSQL's time, and need a second plan for when the range turns out to be large.

**`UPDATE`, `DELETE` and a sorted `COPY`** sent their rows in key order, so one leader at a time did all the reading. The spool now gives
its batches in turn from three places.

**Start-up.** A JSON mapper, started only to read a local cluster's port, was 550 classes and nearly a third of a small `import`. That
file is now Java properties. The rest is the JVM's loading of classes: 5,200 for a tablet server, with no wait that stands out.

| `import` of 100 rows, before that change | seconds, three runs |
| --- | --- |
| no options | 1.53, 1.18, 1.24 |
| only the C1 compiler, and the serial collector | 1.04, 1.03, 0.76 |
| `-XX:+AutoCreateSharedArchive` | 2.08 as it writes the archive, 0.58, 0.77 |

The archive validates itself, but a JVM that cannot write it **exits with status 1 after its work is done**. A full disk would then
report a finished import as failed. It also cannot hold picocli's old class files. C1 alone would give up the compiler that large files
need. The JDK's AOT cache took an empty `import` from 0.94 to 0.63 s and a node from 2.4–3.1 to 1.7 s, but needs a training run on each machine
after each upgrade. None is used: psql takes 0.02 s either way.

## Small statements

A profile of warm servers gave DuckDB about half of a tablet server's CPU for a sum over 100 rows, and 40% of the gateway's for an
`UPDATE` with a function. Reading the rows was 3%. Three things were changed.

- **A lone row goes as parameters to a kept plan.** That covers a function of a row read by key, in a query or a write, and of one
  tablet's total. The query used to make a table. A plan is found by its whole SQL and reads no table, so nothing has to invalidate it:
  another schema, zone or role prints other SQL. An engine keeps 64.
- **A write leaves its key and its assigned constants out of that SQL.** Our first version did not, never found a plan, and was slower.
- **A tablet does not test rows for what their key range already says.**

An old and a new gateway (commit 32e9733) served one cluster, and one client gave each statement to both in turn and compared the
answers. These are the medians of three rounds of 200, in ms, on eight cores of a busy machine. Its speed varied threefold within the
hour, as the first row shows beside the tables above, so only the pairs mean anything.

| | before | after | |
| --- | --- | --- | --- |
| read by key | 3.5, 2.8, 3.0 | 3.6, 2.9, 3.0 | a control |
| `UPDATE n = n + 1` | 4.8, 5.0, 5.3 | 4.6, 5.1, 5.2 | a control |
| `upper(note)` by key | 7.7, 7.5, 7.4 | 3.8, 3.8, 3.6 | with 16 clients, 13 to 15 against 3.7 to 5.2 |
| `UPDATE x = sqrt(x)` | 8.1, 7.3, 7.2 | 6.1, 5.6, 5.5 | with 16 clients, 11 to 16 against 7 to 11 |
| `UPDATE t = now(), s = upper(s)` | 8.6, 8.2, 7.7 | 5.6, 5.3, 4.9 | |
| `round(avg(x))` over 100 rows | 14.0, 12.9, 13.4 | 9.2, 8.5, 8.7 | |
| sum over 100 rows | 7.9, 7.2, 7.4 | 7.6, 6.9, 7.1 | |
| `sqrt(x) + $1` by key | 6.2, 5.8, 5.6 | 5.2, 4.8, 4.6 | each value needs a new plan |
| `UPDATE x = sqrt(x) + $1` | 6.7, 7.4, 7.7 | 6.7, 7.6, **8.1** | so does this, and it is the cost |

In three alternating runs of `bench/features --calls 600`, whose JVMs are cold, the `UPDATE` took 2.7, 5.1 and 3.5 ms against 4.4, 6.2
and 7.1. The sum took 5.9, 8.7 and 10.2 against 8.0, 8.1 and 9.7, which is no gain beyond the noise. Reads, scans and `DELETE` did not change.

**The sum stays slow.** These options were timed in the driver alone, in turn, with a pause of 2 ms before each statement. None was built.

| a sum over a table function of 100 rows, median ms | 8 threads | 1 thread | 1 thread, no optimizer |
| --- | ---: | ---: | ---: |
| with the key's condition, as it was | 1.68 | 1.14 | |
| with `WHERE true`, as it is | 1.45 | 0.90 | |
| with no `WHERE` | 1.34 | 0.87 | 0.78 |
| on a kept connection | 1.23 | 0.79 | 0.66 |
| as a kept prepared statement | 0.96 | 0.60 | 0.55 |

DuckDB binds a table function again at each run, so a kept plan would save a tablet only the parser. With several threads the caller
wakes them and spins until they answer. But the number of threads belongs to an engine, so small ranges would need a second engine with a
memory limit of its own. Two clusters, one with single threads throughout, took 4.9, 4.8 and 4.6 ms against 5.3, 5.3 and 5.1, and a read by
key differed by 0.1 of that. It was not worth a second engine.

In the gateway's profile of a scan of 100 rows nothing stood out: binding and planning were a fifth of its CPU, decoding and printing
the rows a tenth, and most of the rest sockets and handovers between threads. A `DELETE` by prefix is that scan and one write, with no DuckDB.

## What was left, and why

**A read by key** crosses client, gateway, leader and a follower, since a leader holds no lease. We guessed that binding and
planning were most of the cost. They are a third of the gateway's CPU time and a seventh of all, so no plan cache was built.
Running the gateway's client on the I/O thread saves two of its handovers between threads: 0.77, 0.74 and 0.61 ms against
1.06, 0.71 and 0.93 in alternating runs, and nothing with 16 clients. The ranges overlap, and bulk writes would then delay
panels, so that one-argument change was dropped.

**`System.exit`** starts the logging library, which is 65 of the 330 ms of `minitable --version`. Returning from `main` instead would
hang any command that leaves a thread running.

**A large `import`** spends half of its own time in the CSV library, and must then wait for the same write as `COPY`.

## Files as people save them

A CSV, a TSV and a JSON Lines file were rewritten in 189 ways, such as other delimiters, encodings, titles and spellings of
dates. `import` misread none. What it refused had a bad value, an unknown column or an ambiguous spelling, or was not quite
JSON. `COPY` got the 70 forms of the CSV file, and is as strict as PostgreSQL's format: it takes a row of totals for data, and
refuses blank lines. Its message for a line with too few or too many values named no cause, and now has a hint.
