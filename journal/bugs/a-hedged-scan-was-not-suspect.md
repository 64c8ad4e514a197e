# A scan that silenced one sample server ran unguarded on the other

**Found by** review, after `SuspectQueryTest` failed once on a crowded machine.

**Cause.** A query became suspect only when its server's connection broke. A server that runs out of heap falls silent first, and after 400 ms of that the other replica was asked to scan in its own heap.

**Fix.** Every scan that is asked for beside an unanswered one runs in the capped worker. If that worker lacks the memory, the gateway waits on for the first replica.

**Cost.** Such a scan runs in DuckDB and keeps no result, so it does not warm the second replica. This was not timed. Later queries ask the live replica first, as before.

**Test.** Two in `SilentReplicasTest`. `SuspectQueryTest` now kills the server that runs the query. It took any with an open query, which could be one that was only asked for a kept result.
