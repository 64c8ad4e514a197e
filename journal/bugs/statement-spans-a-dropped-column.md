# A statement that spanned a DROP COLUMN lost its values, or read them as NULL

**Found by** two independent testers (models).

**How it showed.** A `COPY` ran while the manual's recipe changed a column's type. It succeeded, and the column was NULL in all its rows. A slow `DELETE … WHERE hits IS NULL` emptied a table that never had a NULL.
Queries of the source and of samples, updates, upserts and large deletes went wrong in the same way. A Java `Table` from before the drop read stale values, or NULL.

**Cause.** Every write after a drop clears the column's cell, and nothing compared a reader's definition with that of the rows. Tablets checked a Java client's writes for dropped columns, but trusted a gateway's.

**Fix.** Whoever applies the work checks it, against the columns that it uses.

- A mutation lists the columns that its statement names, and the leader refuses it if one is dropped. Values alone cannot tell: `SET hits = NULL` looks like a cleared cell, and a default looks like a given value.
- A request records the catalog version by which the leader checked it. If the tablet logs newer columns first, it does nothing, and the client sends it again.
- Views and pins know the dropped columns of their moment. Tablets refuse a fragment or a sweep that reads one. With whole rows they send the list, and the reader checks what it uses.
- A merge brings along the right half's columns, if they are newer.
- A gateway checks a read of samples against the catalog of its watermark. A sample server checks it against its store, which keeps no values for a dropped column.

A statement that has neither written nor sent anything starts over under the new definition.

**Options that lost,** on paper. If `ALTER TABLE` waited for running statements, as in PostgreSQL, one idle `COPY` would block it, and Java programs would not be covered.
Comparing only versions would fail each long statement at any drop, though most do not use the column. A check in the gateway alone misses the moments before it hears of the drop.

**Cost.** A statement that uses the column now fails with `42703`, or `40003` if it has written rows. So do `Row.get` of that column and `Row.values` on an old `Table`.
A gateway's mutations grow by about 4 bytes and each logged request by about 11. Speed was not measured. The two fields of writes need cluster version 0.5. Until then tablets judge a gateway's writes by their values, as they do a Java client's whole rows.

**Tests.** `StatementsAcrossDropsTest`, `JavaClientTest.anOpenTableNeitherReadsNorSetsADroppedColumn`, `TabletTest.aWriteThatWasCheckedBeforeTheColumnsChangedMustBeCheckedAgain`.
