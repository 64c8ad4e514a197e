# A worker stays in use after DuckDB has run out of memory in it

**Found by** review. It is open, and no wrong answer has been seen.

**How it would show.** DuckDB's `string_agg` once [overwrote other memory](../gateway-memory.md#the-crash) when it ran out. That aggregate is no longer used, but most others were not tried,
and queries share a worker. A worker that ends also fails the neighbours that have begun to send rows.

**Cause.** A worker that has run out is replaced only once its last session has left.

**Not tried yet.** Ending it at once would fail every neighbour that is sending rows. Results must first be spooled before they are sent.

**Test.** `EngineWorkersTest.aWorkerThatRanOutOfMemoryTakesNoNewQuery` is expected to fail.
