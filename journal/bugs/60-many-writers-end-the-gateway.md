# Hundreds of middling statements end the gateway

**Found by** an independent tester (a model).

**How it showed.** 600 sessions each sent one `INSERT` of 12,000 short rows at once. The gateway ran out of memory, or answered none for minutes.

**Cause.** By reading: `MessageMemory` leaves statements of up to 256 KiB out of its budget, and nothing counts their parsed and bound forms.

**Fix.** A statement waits for room in the gateway's [account](../memory-account.md) before it is parsed, by the length of its text, and its changes wait before the first is sent. So a wait that fails has written nothing.
Connections are read more slowly while their messages take too much. The same went for `COPY`'s lines and batches, pipelines, kept plans, settings and savepoints. A short text whose stars and common tables
make a huge tree, which 300 sessions showed to end the gateway too, is counted as it is bound. An idle session no longer keeps the tree of a long unnamed statement.

**A tester of the fix** (a model) found faults in it. A view's text was not counted, so 500 short queries on a view with 90,000 pairs ended the gateway. One client that did not read the result of a 7 MB statement held up every
statement over 1 MB. 83 suspended `RETURNING` portals held up bulk writes. And 31 of 150 `COPY`s of one large row were refused. Now a view counts before it is parsed, a statement that waits for its client counts as
kept, `RETURNING` holds only a small batch beside spare memory, and a long line waits. The tester also saw 40 of 600 sessions with an array parameter of 230 kB get `53200`, so the unnamed portal now keeps only the bytes of large values while it waits.

**Cost.** About 35 statements of 200 kB run at once on a heap of 2 GB, and the others wait.

**Test.** `CrowdsTest.hundredsSendMiddlingStatements`, `shortTextsThatMakeHugeTreesTakeTurns`, `aViewCountsByItsText`, `clientsThatStopReadingHoldNothingThatOthersWaitFor` and `MemoryAccountTest`. They replace `MessageMemoryTest`, whose class is gone.
