# Hundreds of middling statements end the gateway

**Found by** an independent tester (a model).

**How it showed.** 600 sessions each sent one `INSERT` of 12,000 short rows at once. The gateway ran out of memory, or answered none for minutes.

**Cause.** By reading: `MessageMemory` leaves statements of up to 256 KiB out of its budget, and nothing counts their parsed and bound forms.

**Fix.** A statement waits for room in the gateway's [account](../memory-account.md) before it is parsed, by the length of its text, and its changes wait before the first is sent. So a wait that fails has written nothing.
Connections are read more slowly while their messages take too much. The same went for `COPY`'s lines and batches, pipelines, kept plans, settings and savepoints. A short text whose stars and common tables
make a huge tree, which 300 sessions showed to end the gateway too, is counted as it is bound. An idle session no longer keeps the tree of a long unnamed statement.

**Cost.** About 35 statements of 200 kB run at once on a heap of 2 GB, and the others wait.

**Test.** `CrowdsTest.hundredsSendMiddlingStatements`, `shortTextsThatMakeHugeTreesTakeTurns` and `MemoryAccountTest`. They replace `MessageMemoryTest`, whose class is gone.
