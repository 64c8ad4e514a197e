# A cursor's first rows were sent past the staleness limit

**Found by** an independent tester (a model).

**How it showed.** `DECLARE`, 13 s of waiting, and `FETCH` gave rows that lacked half of the table, with a limit of 10 s. No error or warning came, and
`minitable_stale()` was false.

**Cause.** An answer was judged when its query was opened. For a cursor that is at `DECLARE`, which sends no row.

**Fix.** `QueryResult.release` judges a sample's answer again just before its first row is taken. It fails with `72000`, or gives the warning. The columns that show
the age are filled in then too.

**Rejected on paper.** Opening the query at the first `FETCH`. The answer would be fresh, but a cursor would see writes and settings from after its `DECLARE`.

**A `Bind` that is executed much later** does not have the fault: a portal's query is opened by its first `Execute`. With 4 s between them and a limit of 2 s,
a real gateway gave a fresh answer, with the row that was written in between.

**A fault of that fix.** A plain read was judged twice too, so one that crossed the limit in between got two notices, fresh and then stale. `PromisesTest` found it.
Its notice is now sent after the last judgement (`AnswerAgeTest.aPlainReadHasOneNoticeWithTheAgeAtWhichItIsSent`).

**Behind a slow statement.** Review found that an answer stayed in the gateway's buffer while the next statement of a query string or a pipeline ran, so it was older than it
said. A sample's answer is now sent when it ends, in a packet of its own (not measured; `ProtocolCornersTest.theAnswerOfASampleDoesNotWaitForTheNextStatement`).

**Cost.** A cursor that is first fetched after the limit is now refused.

**Left.** Later pages are not judged, since a cursor may be read slowly. A `MOVE` counts as the first page.

**Test.** The three tests of cursors in `AnswerAgeTest`, which failed before.
