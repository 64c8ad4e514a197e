# Let loaders write inside BEGIN, without transactions across rows

Since 0.6 the commit is atomic, and on by default: see [one path for a write](one-path-for-a-write.md).

**The problem.** In an operator's trial (by a model), Spark, Debezium's JDBC sink, pandas and psycopg's default mode all got `0A000`, since they write inside `BEGIN`. Spark's overwrite had dropped the table by then.
None of them needs isolation. They need a failed task to leave nothing behind, and a count for each statement.

**The decision.** With `minitable.transactions = buffered` the gateway holds a block's writes, and sends them at `COMMIT`. It is off by default, since a commit that is not atomic must be asked for.

| question | options | chosen, and why |
| --- | --- | --- |
| What is held? | Statements, to be run at `COMMIT`; or their mutations. | Mutations. A held statement has no count to give, and its errors would come at the commit, with half of the block written. |
| Where does the hold begin? | A second path for each kind of statement; or in place of the tablets. | In place of the tablets (`SpooledRows`). Every statement and batch runs as it does outside a block, so none has a second meaning. |
| How does a statement know its count? | Assume 1; or read. | Read, a batch's keys at a time. A sink deletes rows that are not there, and an object mapper checks the count. A whole-row upsert needs no read. |
| What if the row changes before the commit? | Lock it; do the statement again; or fail. | Fail. Tablets have no locks, and the client has acted on the count. So two blocks cannot both claim a row by `DELETE` or `DO NOTHING`. |
| What of a second write to a key? | Refuse it; or remember each key's row. | Remember one bit, whether the row exists, beside the key's fingerprint. That is enough for upserts and deletes in any order. A change that needs the row's values is refused. |
| What of DDL? | Refuse it; run it at once; or hold it. | Hold `CREATE TABLE`, `DROP TABLE` and `TRUNCATE`. pandas sends them in the block of its rows. Run at once, a `TRUNCATE` would outlive the `ROLLBACK` of a failed load. The block's statements see a copy of the catalog that has those changes. |

A commit that failed halfway, or a task in autocommit, leaves rows on which the task's retry would fail. `minitable.duplicate_keys = 'replace'` makes a plain `INSERT` a put, which also needs no read.

pandas and Spark make their tables without a primary key, so such a table gets a hidden one, `_rowid`. It is random. A counter would send all rows to the last tablet, and a hash of the row would merge equal rows.
The gateway fills it in, since a default of `gen_random_uuid()` would keep a batch's statements from being sent together.

**Cost.** A plain `INSERT` in a block reads its key first. A block's rows wait in the gateway's spool, and count against its limit. `ROLLBACK TO` copies what it keeps. Speed was not measured.

**Tests.** `BufferedBlocksTest` with JDBC, and `OtherClientsTest` with psycopg and pandas. Spark and Debezium themselves were not run.
