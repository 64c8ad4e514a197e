# An upsert returned its rows out of order

**Found by** an independent tester (a model), as a lead.

**How it showed.** `INSERT … ON CONFLICT DO UPDATE … RETURNING` listed updated rows before inserted ones. PostgreSQL keeps
the order of the input, and tools match the rows by position.

**Cause.** Rows were returned as they were written: those that needed no read first, then updates, insertions and retries.

**Fix.** Each step keeps the order. With `RETURNING`, once one row needs a read, the rows behind it are read too.

**Cost.** Those reads. Not measured.

**Test.** `ProtocolCornersTest.anUpsertReturnsItsRowsInTheOrderOfItsInput`.
