# An open Java `Table` wrote a column's former default

**Found by** an independent tester (a model).

**How it showed.** After `ADD COLUMN … DEFAULT 0` and `SET DEFAULT 1`, a table that was opened before wrote 0. With `DEFAULT now()` it wrote the time of the `ALTER`.

**Cause.** Its rows lack the cell, and a missing cell reads as the value of the rows that existed when the column was added.

**Fix.** The tablet's leader fills in the present default before the log (`AddedColumns`), in UTC: constants, times, `random()`, `gen_random_uuid()` and what the Java evaluator makes of them. `ALTER TABLE` already waits for the tablet servers that are up.

**Cost.** Such a default is bound once for each request; unmeasured. Other requests of a Java client are copied once more.

**What is left.** A default that needs DuckDB, such as `md5(random()::text)`, is not computed there. The write is refused with `0A000` and the advice to open the table again, as is one that lacks a
`NOT NULL` column with no default.

**Test.** `ClientWritesTest.aColumnThatWasAddedLaterGetsTheDefaultThatItHasNow` and `aRowIsRefusedIfANewColumnNeedsAValueAndHasNoDefault`, with those beside them. `aDefaultThatNeedsTheEngineIsComputed` is expected to fail.
