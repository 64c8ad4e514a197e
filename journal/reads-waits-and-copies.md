# The write path: fewer reads, waits and copies

## The problem

On 100 tablets a single mutation cost 245 to 260 µs of the three servers' CPU, where the target is 150. Waiting clients and SQL batches ran at half of PostgreSQL's rate.

**The tablets' CPU fell by about a third for SQL batches, and waiting clients gained two fifths. Batches of 100 allocate a fifth less, but a gain in their time is not proven. A single mutation at a steady rate gained under a tenth, so its target is still missed.**

## Method

Everything shared 8 cores of a 32-core virtual machine: three tablet servers, 100 tablets, 300,000 rows at the start, and a 1% sample. Other work kept the remaining cores and the disk busy.
The host took up to 1.8 of our cores, and **one build's batches varied from 38 to 57 µs**. So only the counts can be trusted to a few percent. Windows were 2 to 4 s, and
CPU leaves out the compilers. Rows and sample were checked after the Java client's phases, and not after the SQL ones.

## Each change

Each line adds to the one before, and is one run in a fresh cluster. Cells are µs; kB allocated for a mutation on the three servers. At the steady rate, about 3 kB are for reading the metrics.

| | 10,000 a second | 32 waiting clients, a second | batches of 100 | JDBC batches, `by_key` |
| --- | --- | --- | --- | --- |
| before | 245; 36 | 3,700 | 57; 19.3 | 79; 22.5 |
| an upsert of every column reads no row (1e246f64) | 240; 37 | 5,300 | 48; 18.4 | 42; 15.1 |
| flat retry records (a01c7686) | 209; 31 | 4,300 | 48; 18.0 | 72; 18.9, in a stall |
| fewer copies and parses (e17c09a9) | 232; 30 | 5,500 | 47; 15.5 | 44; 12.8 |
| no turns for waiting callers (d5aee47a) | 228; 28 | 6,500 | 42; 15.3 | 43; 12.9 |
| lone rows from memory, on the loop (908e4d65) | 227; 33 | 5,800 | 43; 15.2 | 35; 13.5 |

The first change touches only the last column, so the other three show the noise. An earlier run of the code before gave 258; 2,900; 53; and 58.

All together, alternately, in calmer minutes:

| | before | after | before | after |
| --- | --- | --- | --- | --- |
| 10,000 a second: µs; kB; p99 in ms | 265; 37; 18 | 232; 31; 13 | 238; 39; 20 | 235; 33; 14 |
| 32 waiting clients, a second | 7,200 | 10,200 | 6,800 | 9,400 |
| batches of 100: µs; kB | 46; 18.6 | 40; 14.9 | 41; 18.4 | 43; 15.2 |
| JDBC batches from 16 connections: µs; rows a second | 51; 55,700 | 33; 74,700 | 55; 47,400 | 39; 57,000 |

**The upsert.** Sending it as a put is wrong beside `ADD COLUMN`: it would erase what a better informed gateway has written. A check against the leader's catalog has the same race.
So a tablet keeps the width of the widest mutation in its own log. An upsert that is as wide gives the same row with or without the read, so no request changed.

**Retry records.** Finding a client's record was 5.1% of a server's profile in batches and 2.8% at the steady rate, and is now 1.2% and 1.0%. Storing the new one took some of that back, since it too misses the cache.

**Turns.** A server cannot tell waiting callers from others. Our first idea was to count arrivals that closely follow any answer. On paper that locks up: without turns, answers are spread evenly, and nearly every arrival follows
one. So the client marks a write whose own thread or session was answered just before. Switched in running servers, three times:

| 32 waiting clients, writes a second | | | |
| --- | --- | --- | --- |
| turns | 6,850 | 6,110 | 5,250 |
| **no turns** | 8,170 | 7,560 | a stalled disk |
| and every read on the loop | 10,930 | 8,890 | 8,200 |
| and instead one reader thread | 8,900 | 5,440 | 8,800 |
| and instead the clients' sockets on another thread | 9,960 | 5,060 | 10,240 |

**Reads on the loop** gain most, but a hung disk would then stop the loop, and no fallback can be prompt enough for the read that hangs. The loop therefore asks RocksDB only for what needs no file.
That gains less on a store that is much larger than its cache, which was not measured. It stops looking once most looks miss.

## What was not kept

| at 10,000 a second, switched in the same servers | all threads but flushes, µs | the loop, µs |
| --- | --- | --- |
| as it is | 232, 236 | 158, 162 |
| the clients' sockets on another thread | 277, 248, 269 | 136, 112, 138 |
| the same, and that thread sleeps 0.6 ms between polls | 198, 243, 263 | 97, 114, 136 |
| one reader thread in place of the pool | 240, 225, 231 | 165, 159, 172 |

Sockets off the loop relieve it by a fifth and cost a tenth more CPU, and CPU is what the targets lack. That was a throwaway patch, which told clients from peers by when they connected.
Applying off the loop was not built: it is 18% of a server's profile in batches, but the forwarder, pins, reads and ticks all look at a tablet's state from the loop.
Nor was pinning the loop to a core, which suits only a machine that runs one node.

## Where the CPU is

A server's profile before the last change. The floor for a small store is estimated at 65 µs singly, of which sockets and wake-ups are 40, and at 16 µs in batches. We are at 3.5 and 2.5 times that.

| share | steady | batches of 100 |
| --- | --- | --- |
| sends, receives and polls | 21% | 5% |
| the rest of the loop, in which nothing is over 4% | 48% | 40% |
| the log's thread | 13% | 4% |
| gets, and their threads | 7% | 8% |
| sorting, inserting and flushing | 6% | 28% |
| the collector | 2% | 5% |
| counting the rows of small tablets as they grow | 1% | 8% |

A mutation still has an entry of its own, and the loop pays about three times as much for it at the steady rate as when it is saturated, which points to cold caches. Bytes allocated were a poor guide to that:
a fifth fewer in batches hardly moved the time. With waiting clients the loop also waited for a core a quarter of the time, while three cores were idle. That is about the time of the server's other threads, so this
kernel probably wakes them on the loop's own core.

150 cold clients that all began with batches kept cold servers so far behind that the clients took their links for cut, and went through the controllers for 20 s. No write failed. That is not mended.
