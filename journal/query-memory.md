# A query's memory, and the codes of distinct strings

## Memory outside the heap

Nine sessions each ran four groupings of 400,000 unique texts of 256 bytes, two thirds of them through a function. The server had `-Xmx1g`,
`sample.memory=512MB`, and no limit on glibc's arenas, as `minitable node` started it. One run each, on a busy machine.

| | before | after |
| --- | --: | --: |
| peak resident memory, without files | 6,298 MB | 1,366 MB |
| peak of direct memory, by the JVM's own tracking | 1,119 MB | 6 MB |
| given back by `malloc_trim` at the end | 2,342 MB | 48 MB |

Both suspects were guilty. Strings of groups, derived columns and results were in automatic arenas, which are freed only when a collection
happens to find them, so garbage filled the JVM's limit on direct memory. And glibc kept what was freed, apart for each thread, which was four times as much again.

| option | verdict |
| --- | --- |
| An arena for each query | Closing a shared arena stops every thread for a moment. Cached columns outlive their query, and would need counted references. Not built. |
| Heap segments | The JDK's accessors share one type profile, so we expected the loops over mapped blocks to slow down. Not timed. |
| Limit glibc's arenas, and trim | Done for every role, but alone it leaves a heap's size of garbage. |
| `Bytes`: an array or a segment behind one branch | Chosen. All that a query makes is in the heap, and what it holds is counted. |

The heap now also holds the derived cache, so the shares of `sample.memory` are taken of at most three quarters of it. Three things had
never been counted: the columns that a top list's rows keep alive, the parts that an `unnest` makes of one block of a listing, and the kernels' buffers.

## The line for the reserve

A fair semaphore that is polled forgets a waiter's place at each poll. The waiters now stay in a queue while they look whether they were cancelled.

## Distinct strings

Values other than integers and floats travelled as 64 bits of MD5. A collision takes 2^32 hashes to find, and a count of 100 million values is wrong by chance once in 4,000 times.

| option | verdict |
| --- | --- |
| The values themselves | Exact. But a value of 70 bytes takes four times the message, so a shard could send 800,000 for a group, and the gateway would follow a pointer for each comparison. Not built. |
| A hash with a secret key for each query | It cannot be kept between queries, and DuckDB, as the fallback, would have to compute the same. |
| 128 bits of SHA-256 | Chosen for text and `bytea`. A collision takes 2^64 hashes. It is computed once for each dictionary entry. |

Booleans, dates, times, uuids and numerics of up to 18 digits travel as they are, and so are exact. A shard now counts strings by their dictionary's codes, and hashes only what it sends, so
no such count calls DuckDB any more.

## The shared limit on built values

A statement's calls of `repeat`, `lpad` and the like shared one limit, for the sake of the sample servers' own DuckDB. Every DuckDB now runs in a capped worker, so each call has the whole limit.
