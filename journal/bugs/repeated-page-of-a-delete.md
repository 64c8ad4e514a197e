# A large DELETE erased rows that were inserted after it

**Found by** two independent testers (models), apart.

**How it showed.** The answer to one page was lost, as when a leader dies. Another client inserted some of the page's keys again. The statement deleted those too, and said `DELETE 150010` of 150,000 rows.

**Cause.** A retry got only the first attempt's count, so the next page covered the same keys from the snapshot. Its deletes all missed, and the gateway took each miss for a row that had been updated, and judged it again.

**Fix.** A retry gets the first attempt's whole answer: the retry record keeps the page's keys and those that it spared (`LoggedPage`).

The record lacks them under cluster version 0.4. The keys are then still swept twice, but the gateway deletes none that comes back. If one has a matching row, the statement ends with `40003`.

Another tester truncated and reloaded the table while an answer was lost. The retry got `42P01`, which passed for "nothing done", so the statement started over and erased the new rows. A page in doubt now always gives `40003`.

**Rejected.** Computing the page again from the snapshot and the recorded positions. The first leader may have read it without the snapshot. Telling an insert from an update by its timestamp: a row that is updated before and after the page looks like an insert.

**Cost.** Two gated fields, and at most one page's keys, about 256 kB, for ten minutes for each statement and tablet. During an upgrade, a lost answer beside a matching write gives `40003`.

**Test.** `SweepsTest.aRowThatIsInsertedAgainAfterAnUnansweredPageStays`, and `TabletTest.aPageOfDeletesIsRememberedWithAllItsSparedKeys`. `SweepsTest.anUnansweredPageStaysInDoubtWhenItsTableIsTruncated` has the truncation.
