# A worker stayed in use after DuckDB had run out of memory in it

**Found by** review. No wrong answer has been seen.

**How it would show.** DuckDB's `string_agg` once [overwrote other memory](../gateway-memory.md#the-crash) when it ran out. That aggregate is no longer used, but most others were not tried,
and queries share a worker.

**Cause.** A worker that had run out was replaced only once its last session had left, which on a busy gateway is never.

**Fix.** It is retired: new queries get a fresh worker, and it ends with its last session.

**Rejected.** Ending it at once would fail every neighbour that is sending rows, which is a sure harm for an unseen one. Retiring any number of workers would leave memory without a bound.

**Cost.** A node may have a third worker for a while. After each shortage, new queries wait for a worker to start.

**Left.** The queries that were in the worker go on there. While one of them is open, as a cursor may be, a second worker that runs out is not retired.

**Test.** `EngineWorkersTest.aWorkerThatRanOutOfMemoryTakesNoNewQuery`, which was expected to fail before. `aSecondWorkerThatRanOutOfMemoryTakesNoNewQueryEither` still is.
