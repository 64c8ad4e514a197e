# Two histories' new columns shared one place

**Found by** review.

**How it showed.** The controllers forgot a new column that only stopped nodes remembered, and another was added. It read the first one's cells. When such a node returned, the table left service, and was recovered with both in one `bytea` column.

**Cause.** A cell is stored under the position of its column. One server of the table was witness enough for a new column, even one that had missed the last.

**Fix.** A column is added only while half of the table's servers are up, and waits for them to save it. After a break of the controllers, over half must have [confirmed their history](old-restore-job-drops-the-live-table.md).
So a place is given out twice only if most of those servers never knew the first column, as when their disks went back too. The table then still leaves service, and is recovered with a `bytea` column.

**Taken back.** For a while such a table was recovered with the later column. Review found that this is just the case in which its cells may be either's, so it could show wrong values.

**Rejected.** Column ids that are never reused, which would change every stored row. Asking all servers, which would refuse `ADD COLUMN` after the loss of one machine.

**Cost.** `ADD COLUMN` gives `55000` while too few of the table's servers are up.

**What is left.** Servers that lose the controllers in the seconds before a column is added, and never hear from them again before the rollback, can take its cells without knowing of it. That is why the table still leaves service.
Not yet tried: having a tablet take a cell only once its log has that column.

**Test.** `OneHistoryTest.noColumnIsAddedOnTheWordOfAServerThatMissedTheLastOne`. `theColumnsOfTwoHistoriesStayApart` is marked `@KnownBug`.
