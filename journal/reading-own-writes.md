# Reading a transaction's own writes

**The problem.** A block's writes wait on the gateway until `COMMIT`, so no tablet can show them. At first a block read them only by whole keys, and any other query of a table that it
had changed was refused. An ORM flushes before each query, so `add` followed by a filter failed, and so did a load followed by a count.

## Where the rows meet

The options that lost were reasoned through, and not built or measured.

| option | why it lost, or won |
| --- | --- |
| Stage each statement's rows on the tablets without a hold, and let the tablets overlay them for that transaction's reads. | It has no limit of gateway memory, and keeps aggregates beside the rows. But a staged key is locked, so an idle block would hold up writers, and blocks would meet each other's locks for as long as their clients think. A part that gives way or lapses would have to be staged again before each read. Savepoints would need an undo on the tablets, every kind of read a second source, and a table that the block has made has no tablets yet. |
| Cut the held keys out of the scan's key ranges. | Everything would still run beside the rows, but each held key adds a range, and a scan takes at most 100,000. |
| **Replace the scan on the gateway: the stored rows without the held keys, together with the held rows.** | Chosen. It is one rewrite of the bound tree (`Overlay`), so joins, views, cursors, `COPY TO` and the scans of writes need nothing of their own. It takes no lock and changes no protocol. |

The price is that the stored rows of such a scan come to the gateway before they are aggregated. A scan whose keys include no held one is left as it is.

## Keeping a small read small

The planner moves no filter through a `UNION ALL`. Teaching it that would have changed the plans of samples too. So `ScanNeeds` works out what the query needs of the scan, and the stored side repeats it:

- **Conditions,** but only those that narrow the keys or cannot fail. The stored side also meets rows that the block has deleted or changed, and `DELETE … WHERE n = 0` followed by `WHERE 100 / n > 5` must not divide by zero.
- **A limit and its order,** with one more row for each held key. An ORM's `first()` would otherwise read the table.
- **Columns.** A count after a load copies only the keys.

Joins already narrowed keys through a union. Two things were missing. Rows that the gateway supplies could not drive a lookup, since a catalog's may change between two reads, so a `Virtual` table now says whether
it is fixed. And `NOT IN` and `EXCEPT` are narrowed only where no NULL can occur, which was known only of a plain scan's key. Running all the queries of `drilling.sql` inside a block that had written to their tables found that one.

## What stays as it was

- **A statement sees the rows as they were when it began.** They are copied then, and counted as `kept` memory until it or its cursor ends.
- **Reading a patched row makes its stored version a condition of the commit,** as a read by key did. A row that the block inserted or deleted needs no read.
- **Samples are refused** where their keys meet a held one. Answering without the open writes would be silently wrong for a temporary table that the block has just filled and joins to a sample.
- **A query string or pipeline** now stays one transaction across such a query. It still commits early if the table has an `UPDATE` or `DELETE` that the commit may run again, since the answer could become untrue, and
  wherever a block would get an error that a commit avoids.

**Tests.** `BlocksAsPostgresTest` runs random blocks in lockstep with PostgreSQL. It found that any subquery in a block's `RETURNING` was taken for a read of `_commit_ts`, and refused. `BlocksTest` has the rivals, `DrillingDownTest` the
narrowing, `CrowdsTest` the memory, and `OtherClientsTest` SQLAlchemy's ORM and pandas.
