# A history showed its copy's `_commit_ts`

**Found by** an independent tester (a model).

**How it showed.** A join with the live table counted 19,760 rewritten pages where 2,000 were.

**Cause.** A time's rows are plain puts, which get new timestamps.

**Fix.** A hidden column has the source's value, and `HistoryRead` puts it in the place of `_commit_ts`. A query is refused if its conditions on `as_of` let it read a time that lacks the column.

| where the value goes | verdict |
| --- | --- |
| The row's own timestamp | Samples and pins order versions by it, so it cannot lie below a frontier. |
| The key, or the first cell | Histories of 0.6 could not go on. |
| A last cell | The source's next column needs that place. |
| **A cell after those that the source has at that moment** | Later columns lie one further on. `HistoryLayout` is the one place that knows. |

Marking the old times' cell as unsampled would have needed no new check. But it would have refused the column for new times too, for as long as any old one is kept.

**Cost.** Nine bytes a row and one column. The copy was not timed again.

**What is left.** A time goes without timestamps if a row is within a few bytes of 1 MB. A row of exactly 1 MB, with a column that was added after the hidden one, makes the turn fail while it exists.

**Test.** `TableHistoryTest.eachTimeIsTheSampleAtItsWatermarkAndIsScaledLikeIt`, and the folder and backup of 0.6 in `StoredFormatsTest`.
