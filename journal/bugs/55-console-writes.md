# The console's query box could write

**Found by** an independent tester (a model). `SELECT 1 /*/ ' */ -- '; COMMIT; DELETE FROM docs` emptied the table.

**Cause.** Minitable's parser checked that the text was one query. pgjdbc then split it by its own grammar, in which `/*/` is a whole comment, and sent three
statements. The `COMMIT` ended the block that was the second guard.

**Fix.** The driver no longer reads the text: it sends it whole, in the simple protocol, so the gateway's parser is the only one. The text also follows `DECLARE … CURSOR FOR`, after which
the gateway takes only a query.

**Cost.** A round trip on loopback for each row shown, up to 201.

**Test.** `ConsoleTest.theQueryBoxCannotWrite`.
