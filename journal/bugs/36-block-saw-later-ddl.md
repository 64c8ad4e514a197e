# A `REPEATABLE READ` block applied later DDL to its old rows

**Found by** an independent tester (a model).

**How it showed.** In one block `sum(size)` gave 300, and after another session's add, fill, drop and rename it gave 0, which
the table never held. A swap of two tables, or a replaced view, changed a count too.

**Cause.** The block pinned rows, but each statement took the newest catalog.

**Fix.** `BlockDefinitions` remembers the catalog of the block's first read. A name that now means another table or view
gives `40001`, and so does a table that has lost or renamed a column. A table that has only gained columns is read with those
that it had when the block first read it.

A later tester found that a block whose table lost its sample went on from the source, as it was by then. That gives `40001` too.
The first form of that check refused the loss of any rate, which `PromisesTest` caught. Now only the last sample counts.

A sample that is behind, or a read with `minitable.read_at`, had the same fault with no block. So the catalog now holds the
cluster's time at each table's and column's last rename. A query that uses such a name takes that time as its lowest watermark
(`LastRename`).

Another tester dropped a column and added one of the same name. At an earlier `read_at` its sum was that of the new default. Such a column is now stamped too. A column remembers
only its first name, so one that is added beside a renamed column takes that rename's time, or its own if the other has been dropped. A column with a new name is
left alone: older rows have its default, as in a snapshot of PostgreSQL, and a stamp would stop `SELECT *` on a stalled sample after every `ADD COLUMN`. A table that
is dropped and made again was refused already, on the source and on its samples.

**What lost.** PostgreSQL makes the DDL wait, which would let any idle reader on any gateway hold it up. Answering by the old
definitions would need the cells of dropped columns, which the stores need not keep.

**Cost.** Such a block has to start again, even if it does not use the column that was dropped. A renamed
table or column cannot be read at an earlier timestamp, nor from a sample that has stalled since before the rename, even with
`on_stale = mark`. The catalog and its log have three more fields; old entries replay as they did.

**Test.** `RepeatableBlocksTest` and `RenamesAndOldRowsTest`.
