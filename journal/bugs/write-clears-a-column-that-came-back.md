# A write cleared a column whose drop a rollback had undone

**Found by** an independent tester (a model), on real processes.

**How it showed.** The nodes were started from copies from before a `DROP COLUMN`. A Java client that had opened the table after the drop ran on, and its `update` of another column left this one NULL, though it was `NOT NULL`.

**Cause.** Every write clears the cells of the columns that its writer knows to be dropped. A client's [mark](two-histories-mix-a-column.md) told only of added columns. By review, `put`, `insert` and a gateway that ran on did the same.

**Fix.** A write's mark lists the dropped cells, for gateways too, and a leader that has one of those columns refuses it with `42703`. That cannot be mere lag, since a tablet is fenced from before a drop until it has logged it.
A leader that knows no columns at all, as after a start without the controllers, makes such a write wait. Reads are not checked: they only leave the column out.

**Cost.** About 6 bytes a mutation on a table with a dropped column, which are not logged. Speed was not measured. If such a table is truncated, its writes wait until the tablets' servers have heard of that.
It needs a client of 0.5 and cluster version 0.5.

**Test.** `UndoneDropTest`.
