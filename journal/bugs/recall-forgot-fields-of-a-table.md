# Controllers that went back forgot fields of a table

**Found by** an independent tester (a model), on real processes, and by review.

**How it showed.** A history that was out of service came back with only the times that the first reminder had: 5 of 7 were gone, unlisted. A history whose restore the controllers had forgotten became a plain table, which counted 2,062 of 20,000 rows as exact.
By reading, a recall also dropped `columns_added_version` and a restored table's owner.

**Cause.** A recall copied the fields that somebody had thought of. Histories had a pass of their own, which walked only the tables in service, and skipped a record of version 0.

**Fix.** `TableRecall` walks the descriptor's fields, for tables in service and kept ones alike, and each has a named rule. A table without a record takes the remembered one.

Where both sides had changed a record, a time was dropped if either side's rules called its keys dead. One turn before the first reminder thus unlisted all forgotten times. Now the times of both stay, unless one side has let them expire, and the count of each read says which are lost.
The later schedule wins, by a version of its own. A history that is recovered beside a new one is stopped.

**What lost.** A fresh version for each restored record would not have helped those that 0.6 restored.

**Cost.** One field in the record. Until `finish_upgrade` it is unset, and the controllers' own schedule wins.

**Test.** `TableRecallTest`, which fails for a field without a rule, and the reminders in `HistoryChangesTest`. One test there had demanded that a time be dropped, and now demands that it stay listed.
