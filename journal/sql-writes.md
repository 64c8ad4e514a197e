# Writes through SQL

## The problem

Tablets know no schema and no SQL. They can put, insert, merge and delete a row, each conditional on its commit
timestamp. SQL wants `hits = hits + 1`, any predicate and `RETURNING`, and two promises on top: a bad value writes
nothing, and every error but `40003` means that nothing was written.

## Where expressions run

Evaluating inside the tablets would save a round trip, but it would put an expression engine into the replicated state
machine, where three replicas must agree to the bit. That was not built. The gateway reads, computes and writes on the
condition that the row is unchanged, and computes again when it has lost the race.

Every statement has the same two phases: compute and check all the changes into a spool, then send them. `COPY`,
`INSERT … SELECT` and `UPDATE` by predicate share that spool, so a division by zero in row 9,000 writes nothing.

Gateway CPU for one `UPDATE` by key, from `bench/sql` on an overloaded 32-core machine, where only the ratios mean much:

| expression | computed by | µs |
| --- | --- | --- |
| `hits + 1` | Java | 590–680 |
| `score * 0.9`, first version (one run) | DuckDB | 6,300 |
| `score * 0.9`, now | Java | 610–900 |
| `sqrt(score)`, in the same three runs | DuckDB | 6,200–7,600 |

The first version computed only integers and text in Java. A DuckDB query on one row cost ten times the rest of the
statement, which made it the worst gap, so floats, numerics and `CASE` moved to Java too. The price is a second
implementation of those operators. They use the binder's casts, and a test compares them with DuckDB's answers. Functions
still go to DuckDB.

## Upserts

The obvious fast path for `DO UPDATE SET` of every column is a put. It is wrong: a gateway that has not yet heard of an
`ADD COLUMN` would write the row without that column, and so undo another gateway's write to it. This was seen on paper.
Tablets got an upsert instead, which merges into a row that exists. Since an absent cell reads as the default, the same
mutation serves when only some columns are set. It took 350–540 µs at the gateway and 870–1,250 µs on the tablet servers,
against 590–680 and 1,350–1,500 for a read and a write.

## Telling the truth in errors

One flag in the session says that something was written since PostgreSQL would last have committed. Any error, and
`ROLLBACK`, becomes `40003` while it is set. Doing this in one place covers what is easy to miss: an error in `RETURNING`,
a cancel while the rows are sent to the client, `INSERT …; ROLLBACK` in one string. Before an error is reported, the
statement waits for every write in flight, since only then is "nothing was written" known.

`WriteFaultsTest` kills a counter's leader under increments from two gateways. The counter must end between the
acknowledged increments and those plus the unknown ones.

## Wrong guesses

- The check for repeated keys first held the first 100,000 keys in a hash set. But a repeat is the commonest fault in a
  large file, and finding it late leaves half a load behind. It now holds 127-bit fingerprints in an array.
- The default time limit of five minutes first applied to every statement. It would have stopped a long `COPY` halfway,
  and a drain too. It now binds those only if the session has set it.
- `UPDATE … SET c = NULL` on a `NOT NULL` column failed even when no row had the key, because the one-write path checks
  values without reading. Running the same script on PostgreSQL 15 showed it. Such a statement now reads first.

## Batches

A driver's batch of 100 single-row inserts took 100 commits, and 37 times as long as in PostgreSQL. Two promises stand in the
way: successive statements of a connection have rising timestamps, and nothing runs after the first error.

**Chosen: neighbours for one tablet share a request.** One tablet can keep both promises by itself. It gives each mutation the
next microsecond, and stops at the first duplicate key. The gateway looks ahead through the frames that have arrived, binds
those statements without effects, and takes a statement's frames only once it has succeeded. So a duplicate key, a bad value or
a truncated table is met again by the ordinary path, which words the error. If the tablet splits under a request, its parts go
in turn under the same sequence number.

| ms for 100 inserts, four shared cores | before, three runs | after, warm | PostgreSQL |
| --- | --- | --- | --- |
| keys of one account | 91, 126, 106 | 4.6, 5.1, 4.2, 3.5 | 2.1–3.2 |
| keys scattered over three tablets | 88, 119, 85 | 74, 65, 52 | 2.3–3.7 |

Those columns are not from alternating runs. In the three that alternated with "before", the JVMs were still compiling, and the
Java client's control took twice its usual time: 8.1, 8.9 and 11.6 for one account, and 159, 128 and 145 when scattered.

**A change of tablet still costs a commit**, and none of these avoids that:

- *Sending on without waiting, with a lower bound on the timestamp.* A bound cannot say "after a timestamp that is not known
  yet". And a duplicate key on one tablet would come too late to stop the next statement on another.
- *Timestamps from the near future, chosen by the gateway.* Statements 1 and 3 commit on one tablet while a tick takes the other
  past the timestamp of 2. No timestamp between them is then left.
- *Reserving keys and timestamps in a first round.* In a leader's memory, a failover leaves holes in the batch, where today it is
  not noticed. In the log, it is two-phase commit: a gateway that dies holds the tablet's time, and so the watermark.

An independent review found two faults in the first version. Statements that a time limit had cancelled were still sent if their
tablet was stuck, and an error while answering one statement could hide that the next had been written.
