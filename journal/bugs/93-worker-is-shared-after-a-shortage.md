# A worker stayed in use after DuckDB had run out of memory in it

**Found by** review. No wrong answer has been seen.

**How it would show.** DuckDB's `string_agg` once [overwrote other memory](../gateway-memory.md#the-crash) when it ran out. That aggregate is no longer used, but most others were not tried,
and queries share a worker.

**Cause.** A worker that had run out was replaced only once its last session had left, which on a busy gateway is never.

**Fix.** The node ends a worker when it reads its first report of a shortage, and takes no later message from it. A full spill folder counts too, since it fails an allocation.
The neighbours start again in a fresh worker, and at first leave the spare to the query that ran out. That query returns to the shared worker at most twice, since each return can cost the others their work.
A neighbour that had given pages gets `53000`. On a server the gateway then asks again, since it uses no page before the last.

**A regression of the fix.** A crowd that filled the worker together now lost it together, came back together, and never finished: of 300 cursors that each gave DuckDB a million array elements, one had a row after 70 s.
Retries now take places: 16 at once, then 4, then 2. All 300 were then answered, in 224 s on an overloaded machine (one run).

**Another**, found by an independent tester (a model): an idle cursor over `generate_series` failed with `53000` after a neighbour's shortage, since a series, which may have no end, was never spooled. One that had taken the spare also kept it.
Such a query now runs again up to the page where it was (`ResultPages`), and a digest shows that the pages were the same. That costs a hash of each page, and the work again after each shortage. A series that calls `random()` is spooled instead.
A result that outgrows its share of the spool stays in its worker, but lets the next query into the spare beside it. Only if that one runs out is the idle result lost, as any neighbour is, and the query runs once more alone. Ending the result at once would fail it needlessly. `IdleResultsTest` shows all this.

**Tried.** Retiring the worker, so that it took no new queries and ended with its last. Its queries still answered from it, and only one could be retired at a time, to keep memory bounded.

**Cost.** Each shortage makes the node's other running DuckDB queries start again. On a gateway, one that is still computing rows after it has sent some fails with `53000`. A result that waits for a slow client
is in a spool, and is safe. Not timed.

**Left.** DuckDB reports a failed allocation only once it has stopped that query's threads. A page that a neighbour finishes in between is taken, and so is any page after a shortage that DuckDB never reports, as of a query that was cancelled meanwhile.
Only a process for each query would close that, at a second or more for each start. No test can show it without a fault inside DuckDB.

**Test.** `EngineWorkersTest.noWorkerThatRanOutOfMemoryAnswersAgain` and `theNeighbourOfAShortageStartsAgainAndLeavesTheSpareFree`, `aCrowdThatHasLostItsWorkerReturnsInGroups`, and `GreedyNeighbourTest` on real processes.
