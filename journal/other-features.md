# The features beside the main job

## The problem

Only the main job had been timed beside a peer. `bench/sql` timed a few statements with no peer and no check of the
answers. `bench/features` replaced it. It uses a table that nothing was tuned to, gives the same operations to SQL, the Java
client and PostgreSQL, and fails unless all three get the same answers and end with the same rows.

Its first run, on four cores, put us behind PostgreSQL almost everywhere: 60 times for a small `import`, 50 for a driver's
batch, 20 for a read by key, 6 for exact aggregates and 3.5 for `COPY FROM`. These are the gaps in the order in which we
looked at them. [performance.md](../docs/performance.md#the-other-features) has today's figures.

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
  A lone row is now printed as literals. Adding `sqrt` to the gateway's interpreter would have mended only the benchmark.
- **Exact aggregates.** A third of a tablet's time went to the driver's appender, which runs and commits an `INSERT` for each
  2,048 rows. A chunk is now one transaction, which helped the driver alone (below) more than it shows here.
- **`import` of Parquet** spent a quarter of its time fetching a Java string for each value. DuckDB now joins a row into one. In three
  alternating runs, 200,000 rows took 4.2, 3.5 and 3.7 s against 5.0, 4.9 and 4.5.
- **The command line** built all its commands by reflection before it ran one.

## What was left, and why

**A driver's batch** of single-row statements takes a commit for each, because successive statements of a connection are
promised rising timestamps, and two tablets can only agree on an order by waiting for each other. Handing out timestamps from
the near future fails as soon as one tablet has passed them while another has applied its share. Runs of statements for one
tablet could share a request, but that changes the replicated state machine and its retries, and does nothing for scattered
keys. pgjdbc's `reWriteBatchedInserts` avoids the problem.

**A read by key** crosses client, gateway, leader and a follower, since a leader holds no lease. We guessed that binding and
planning were most of the cost. They are a third of the gateway's CPU time and a seventh of all, so no plan cache was built.
Running the gateway's client on the I/O thread saves two of its handovers between threads: 0.77, 0.74 and 0.61 ms against
1.06, 0.71 and 0.93 in alternating runs, and nothing with 16 clients. The ranges overlap, and bulk writes would then delay
panels, so that one-argument change was dropped.

**Exact aggregates** read each row from RocksDB through three JNI calls, on one thread a tablet. Handing rows to DuckDB, for four
columns in a test of the driver alone:

| way | ns a row, four runs |
| --- | --- |
| appender | 696, 537, 390, 573 |
| appender in one transaction (chosen) | 344, 369, 417, 365 |
| a table function written in Java | 254, 140, 206, 189 |

A sum over 100 rows takes 55 times as long as in PostgreSQL. The table function would spare it the statements that make and fill its
table, which are 60% of its time on the tablet's query thread. It is the next thing to try. It has no setter for `uuid` or `bytea`, and a failed query is run a second
time to get its message, so its rows would have to be kept.

**Start-up** is the JVM's loading of classes. The JDK's AOT cache took an empty `import` from 0.94 to 0.63 s and a node with all
roles from 2.4–3.1 to 1.7 s; a dynamic CDS archive took the import to 0.71 s. A cache belongs to one build of the JDK and needs a
training run on each machine after each upgrade. That is a new way to fail, for a second that is paid once, and psql takes 0.02 s
either way. Neither is used.

## Files as people save them

A CSV, a TSV and a JSON Lines file were rewritten in 189 ways, such as other delimiters, encodings, titles and spellings of
dates. `import` misread none. What it refused had a bad value, an unknown column or an ambiguous spelling, or was not quite
JSON. `COPY` got the 70 forms of the CSV file, and is as strict as PostgreSQL's format: it takes a row of totals for data, and
refuses blank lines. Its message for a line with too few or too many values named no cause, and now has a hint.
