# One `max()` of a long text ended both sample servers

**Found by** an independent tester (a model). A 60 kB text from a small table went through `max()` into 30,000 groups. The server ran out of heap, and the gateway's retry ended its twin.

**Cause.** A query's memory was counted after each block. A block is at most 63 MB, but a join, a function or a default gives each of its 64,512 rows a string that the block does not hold.

**Fix.** Every copy that a sink keeps is of a string that it has just read, so the count is now also taken after each megabyte of strings read. That covers extremes, group keys,
counted values and the ties of top lists. The column of an extreme's results is counted before it is made, and a result row is checked after each value. The query
then takes the usual way: the reserve, and after that DuckDB in its capped process.

A hundred `max(rpad(…))` in one query ended a server too, since each derived column was bounded and their sum was not. Long derived columns now count as the query's memory, a block's may take 96 MB together,
and only two threads at a time make one. A function that gives strings is first called for 64 rows, to learn how many fit in a reply. The dictionaries that running queries hold are bounded together, since 40 queries filled the heap with those that the cache had let go of. That costs a call or two for each block; not timed.

**The second replica.** A gateway cannot tell a server that its query has ended from one that was killed, whose queries must go on. So it still asks the other replica, but marks the query as a suspect, which
that server runs in its capped worker process. The mark holds for the rest of the statement once a connection is lost with the query on it. A hedge has it if the first server had held the query for 250 ms, since a server that fills its heap falls silent before it ends.
Refusing such queries would have failed those of every killed server.

**What is left.** In the case that showed it, on a busy machine, DuckDB had not finished after a minute, and the query ended with `53000`; both servers lived. If some other query could still end a server, it would reach all of its shards' first choices at once, and
a client that sends it again gets no mark. No such query is known.

**Cost.** An addition for each string read. The queries that a lost server had in hand, and the hedges of long ones, run in DuckDB, which is many times slower. Neither was timed. `SampleQueryRequest` has a new field.

**Test.** `QueryMemoryTest.copiesOfALongDefaultAreCountedAsTheyAreMade` and `CrowdsTest.longColumnsThatAreDerivedOnASampleEndNoServer`. `SuspectQueryTest` kills the server that has a query.
