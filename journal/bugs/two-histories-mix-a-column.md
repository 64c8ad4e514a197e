# Two histories' new columns shared one place

**Found by** review.

**How it showed.** The controllers forgot a new column that only stopped nodes remembered, and another was added. It read the first one's cells. When such a node returned, the table left service, and was recovered with both in one `bytea` column.

**Cause.** A cell is stored under the position of its column. One server of the table was witness enough for a new column, even one that had missed the last.

**Fix.** A column is added only while half of the table's servers are up, and waits for them to save it. After a break of the controllers, over half must have [confirmed their history](old-restore-job-drops-the-live-table.md).
That left servers which take a column's cells without hearing of it. So each tablet also reports the most cells that it has had, and a place that any has used is refused.
If no node remembers the column, the operator adds `_mixed_N bytea` there, which shows its values.

A place that no tablet has used is given out. When a node brings the forgotten column, the later one stays, provided that every tablet has a leader that has logged it. The forgotten one and its views are listed, and the samples are rebuilt.
Without that proof the tablets may be back on the other history's disks, so the table leaves service, and is recovered with a `bytea` column.

A Java client can outlive every node's memory of its column. So the `Table` of an altered table sends the number of its columns, a hash of what they were made as, and the version of their last alteration (`ColumnMarks`).
A tablet refuses it with `42703` if it has others in their places, or fewer by a later alteration. That takes about 25 bytes a mutation, which are not logged. It needs a client of 0.5, a table that was opened under cluster version 0.5, and a leader that has heard of the new column.
A first form had no version, and so let through a client that knew two forgotten columns while only one had been replaced.
It also went by the catalog's list of added columns. An independent tester (a model) found that a column which the controllers have recalled is not in that list.

**Taken back.** For a while such a table was recovered with the later column. Review found that this is just the case in which its cells may be either's, so it could show wrong values.

**Rejected.** Column ids that are never reused, which would change every stored row. Asking all servers, which would refuse `ADD COLUMN` after the loss of one machine.
Having a tablet take a cell only once its log has the column: if the controllers failed just after `ADD COLUMN`, a gateway's writes would stop until their return.

**Cost.** `ADD COLUMN` gives `55000` while too few of the table's servers are up. After a break of the controllers it does so too while a tablet has not reported to their present leader.
A node that remembers a rival column waits 8 s to be accepted.

**Test.** `ForgottenColumnTest`, and in `OneHistoryTest` `noColumnIsAddedOnTheWordOfAServerThatMissedTheLastOne` and `theColumnsOfTwoHistoriesStayApart`.
