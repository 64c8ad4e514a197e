# Two histories' new columns share one place

Open.

**Found by** review.

**How it shows.** The controllers forget a new column that only stopped nodes remember, and another is added. When such a node returns, the table leaves service. Once recovered, it has the values of both in one `bytea` column.

**Likely cause.** A cell is stored under the position of its column, which both histories gave out.

**Not yet tried.** Column ids that are never given out twice, as those of tables.

**Test.** `OneHistoryTest.theColumnsOfTwoHistoriesStayApart`, marked `@KnownBug`.
