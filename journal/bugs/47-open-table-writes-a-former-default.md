# An open Java `Table` wrote a column's former default

**Found by** an independent tester (a model).

**How it showed.** After `ADD COLUMN … DEFAULT 0` and `SET DEFAULT 1`, a table that was opened before wrote 0. With `DEFAULT now()` it wrote the time of the `ALTER`.

**Cause.** Its rows lack the cell, and a missing cell reads as the value of the rows that existed when the column was added.

**Fix.** The tablet's leader fills in the present default before the log (`AddedColumns`), in UTC: constants, times, `random()`, `gen_random_uuid()` and what the Java evaluator makes of them. `ALTER TABLE` already waits for the tablet servers that are up.

**A fault of the fix,** which an independent tester (a model) found. The evaluator knows few functions, so even `current_date + 7` and `md5('x')` made every put of an open table fail with `0A000`.
Such a default now goes to the server's engine worker, off the loop, and the request is screened again with its values (`DefaultEngine`). Teaching the evaluator more functions would have moved the edge, not removed it.
Large defaults then overfilled a request, and its last rows were refused. The tablet now answers only for the first, and the client sends the others again (`largeDefaultsTakeSeveralRequests`).

**Cost.** A default is bound once for each request. One that needs the engine takes a query for each request, and starts the worker if it is idle. Other requests of a Java client are copied once more. None of it is timed.

**What is left.** A default that names the session, such as `current_user`, has no value for a Java client. That write is refused with `0A000` and the advice to open the table again, as is one that lacks a
`NOT NULL` column with no default.

**Test.** `ClientWritesTest.aColumnThatWasAddedLaterGetsTheDefaultThatItHasNow` and `aRowIsRefusedIfANewColumnNeedsAValueAndHasNoDefault`, with those beside them. For the engine,
`JavaClientTest.anOpenTableFillsANewColumnAsSqlDoes` and `eachRowOfAnOpenTableGetsItsOwnVolatileDefault`.
