# What the turns had slowed, and what is left of a mutation's CPU

[Reading sockets in turns](reading-in-turns.md) had left three regressions untraced, and a mutation at 164 to 199 µs where the target is 100. **The target is still missed.** This round took nearly a tenth off, and spent a little more than that on making point reads quick again.

All of it together, old (d74b7a4f) and new (a3f77525) ran side by side three times, on eight cores each, while another benchmark had the machine's other sixteen. Steady figures are the median of a run's three windows. All passed their checks.

| three servers | old | new |
| --- | --- | --- |
| µs a mutation | 188, 176, 189 | 196, 188, 191 |
| point read p50; p99, ms | 9.0 to 9.3; 19 to 22 | 1.7 to 1.9; 13 to 18 |
| write p50; p99, ms | 10.6 to 11.1; 24 to 27 | 10.6 to 10.9; 24 to 28 |
| 32 waiting clients: writes a second; µs each | 7,041, 8,949, 7,551; 318 to 373 | 7,344, 9,260, 7,882; 294 to 357 |
| batches of 100: thousands of mutations a second; µs each | 68, 86, 82; 36 to 45 | 69, 95, 86; 32 to 42 |

Six servers were not run again, and neither was PostgreSQL beside these.

## The method

One build's figure moves by a quarter with its neighbours, so runs in turn cannot show a gain of 5%. Two methods can.

- **Side by side.** Four clusters ran `bench/write-costs servers` at once, on eight cores each of a 32-core virtual machine, and moved to other cores for each of three runs. They nearly filled it, so its times are long.
- **Switching in a running server.** A patch chose among the variants every 600 ms, in a shuffled order that all servers shared, and recorded the loops' CPU from 120 ms after each switch. With 18 periods of each, a mean is good to 1.5%. Drift and the compiler's luck cancel.

## Side by side

Each cell has the three runs, as the median of their three windows. Each column adds to the one before. All runs passed their checks.

| | before the turns (bd1343cf) | with them | and the JVM's options | and prompt reads |
| --- | --- | --- | --- | --- |
| µs a mutation | 248, 234, 250 | 221, 199, 215 | 209, 184, 205 | 223, 205, 219 |
| point read p50, ms | 6.2, 3.8, 5.7 | 12.2, 10.2, 11.3 | 10.6, 9.7, 10.8 | 5.3, 2.5, 4.9 |
| write p50, ms | 16.8, 11.8, 15.7 | 17.0, 12.5, 15.0 | 14.5, 12.2, 14.2 | 15.5, 11.8, 15.0 |
| packets a mutation | 3.3 to 3.4 | 3.0 | 3.0 | 3.3 to 3.4 |
| batches of 100, thousands of mutations a second | 57, 58, 57 | 51, 62, 65 | 56, 58, 63 | 52, 70, 70 |

The last three columns are one build between 8a8901b6 and b8e92750, with switches. All three have the first mend for loaded rows. In the last a server also hurried only up to 24 writes in hand, not 64, which was not kept.

## The three regressions

**Point reads** waited twice: 4 ms on average for their socket's turn, and then for the followers' held sync, with which the answer to their round left. A client now sends them on a second socket while the first may be waiting, and rounds are answered at once.
They are as quick as before the turns. Each pays for a wake-up and a round of its own again, about 150 µs, which at one read for ten writes is 7 to 11% of a mutation. We chose the reader's 7 ms over that.

*That first broke the client of 1,008 servers.* With 15,000 packets a second its p99 went from 0.4 s to between 3 and 9, with 40,000 to 60,000 redirects in five seconds. By reading, a read and the writes of its instant no longer shared a packet, and its answer passed for evidence that earlier writes were lost.
Only a caller's first 32 peers now get a second socket, and that run is back at 0.4 to 0.5 s with no redirect (c7dd72d7). So **a client of many servers still reads most of them 4 ms later than before the turns.**

**A write whose row had to be loaded** did wait for a second turn, as we had guessed. The loader paced itself too, by 2 ms. A turn now starts the reads at once, and proposes each write when its row is there, in time for the turn's sync.
On virtual time the mean of such writes fell from 9.7 to 8.3 ms, where no socket waits and only some miss a turn. The first form hurried every such write, which on a prompt socket and a large store would have given each a sync of its own.
In one run each of `bench/catch-up`, on sixteen cores, the median write went from 19.8 to 12.5 ms, and p99 from 610 to 367. The 4.5 ms from before the turns is not back: what is left is about the 11 ms that any write takes which waits for a long turn.

**Batches of 100** were not slower in these runs: the turns' 51 to 65 thousand lie around the old code's 57 to 58. A profile shows that they take no long turns. We found no cause, and one build differs by as much from run to run.

## The CPU

| change | gain | how it was measured |
| --- | --- | --- |
| Lambdas out of native calls, and no leak detector in Netty (31be3831) | 5 to 7% | side by side |
| All of a turn's records are encrypted, and then all are sent (aab54c7c) | 3 to 4.5% of the loop | switching |
| All of a turn's sockets are read, and then all requests are taken | 3 to 4% of the loop alone, and 1% on top of the last. Not kept: it lets an urgent request overtake | switching |
| Followers apply once a turn | none | switching |
| Followers apply every 64 ms | 4 to 6% of the loop, and 10 to 11% with the second and third. Not kept | switching |
| Write buffers outlast a burst of snapshots (dcc37618) | their growth was 12% of the bytes allocated | a profile, before only |
| Acknowledgements wait for the next request (148c88da) | 7 to 8% of a client's packets, and no CPU | counts, and switching |

The ranges are from the mean to the median of the periods.

**The trap limits' cost was one intrinsic.** They had cost a tenth, which we had put down to larger code. But with a limit of 0 the compiler also takes every intrinsic that could trap for one that has, and `Unsafe.allocateInstance` is one. So each capturing lambda was a native call that escape analysis could not remove:
45 ns where it is 9, and 7.5% of the profile. The compiler applies the limit only to methods that have a profile. Three options keep the one caller of that intrinsic from ever getting one. If a later JVM works otherwise, they could cost speed but nothing else.

**Doing one stage for all sockets** is the sharing that was left. It pays because the kernel's TCP and the JDK's TLS evict each other from the processor's caches. Netty has a handler that does it.

**Lazy followers** would hold the loop for about 3 ms at a time, in front of ticks that come every 12 ms, and exact reads on followers would wait for them. The simulator's load never begins turns, so it would not have tested them. That is too much for 5%.

### Where it goes

This is one server at b8e92750, at 198 to 206 µs on four cores for three servers. Rows are shares of its samples.

| | share | µs | the least |
| --- | --: | --: | --- |
| sending, with TLS | 21% | 43 | 1.1 answers, and a read's round. Loopback also charges the receiver's TCP and wake-up here, which are 9% |
| receiving, decrypting, parsing, and sleeping between | 20% | 40 | 1.1 requests |
| applying entries, on three replicas | 19% | 38 | 6, which the state machine takes when it runs alone and its memory is in the cache |
| taking requests and proposing; reading rows from RocksDB | 11% | 22 | a get for each update, delete and read |
| Raft, its batches and timers | 12% | 24 | |
| the log's thread | 8% | 16 | a sync a turn |
| sorting and inserting into RocksDB, counting sizes, the collector | 9% | 19 | |

No method has more than 2% but the kernel's wake-ups and switches, which have 11%. The first two rows alone are 83 µs, and no turn can share them, since each client sends a server one request in five turns.
With applying at its floor and all else halved, a mutation would still take 130. **So 100 is below what this protocol can do on these machines with 126 clients.** Batches, whose packets are shared, take 32 to 55 µs.

**Why the prototype had 123 to 139.** Its baseline took 195 to 214 µs where the same design takes 225 to 251 here, so 35 µs of the difference are the benchmark's and not the code's. Its 126 clients were sockets of one thread that polled, and ours are threads that each answer has to wake.
Adding 35 gives 158 to 174, which overlaps our 164 to 199. Its own record also shows that lazy followers gave it little, and that followers which applied nothing at all left 102. We did not run its load against our code.

**Batches** spread 100 mutations over about 49 requests, each with its own retry record on three replicas. Their profile is 31% applying, 15% inserting, and 7% counting the benchmark's small tablets, which real ones are too large for.
PostgreSQL has one request and one record for them all. Closing that gap needs one request and one retry record for a server, and so one log for its tablets.

**A client** of 1,008 servers took 72 to 80 µs on four cores, with 9 for making rows: the kernel's sends and receives 25%, TLS and Netty 20%, wake-ups and sleeps of its five threads 13%, and its own queues and futures 22%. When packets are scarce and so shared, it takes 62.
Nothing was gained there but the packets.

## Commits

The rows that had [missed their targets](cost-of-atomic-commits.md) ran once more, at a3f77525, on sixteen cores while the clusters above had the others. All answers were checked. The old code did not run.

| | measured | target |
| --- | --- | --- |
| age p99 beside 100 commits a second, and calm: the sample's rows | 32 or 36, and 25 ms | 10 more: missed by 1 ms with sampled rows |
| a sum with bounds | 104 or 88, and 43 ms | missed |
| age p99 beside a commit of a million rows | 80 to 141 ms | 250: met |
| a small commit without a sampled row, p50 and p99; with one | 19 and 34; 50 and 57 ms | 20; 70: the first only at the median |
| batches of 1,000, in the order that they ran, against PostgreSQL | 0.11, 0.14 and 0.21 | 0.15: only the last |
| `COPY`, twice | 0.44 and 0.49 | 0.5: missed |
| 120 `COPY`s of 8,333 rows at once, on warm servers | all passed, in 14 s | |

PostgreSQL's batches, at 25,000 rows a second, and `by_key`'s, at 10,000 to 13,000, were both at half of their earlier rates. A million rows' drain still held an exact read for 6 to 7 s, so the cursor did not shorten that here.

**The two worst misses are mostly cold code.** These benchmarks warm up for 2 s.

- On five cores of their own (c7dd72d7), four rounds of small unsampled commits took 23, 15, 11 and 8 ms at the median, and 46, 33, 23 and 16 at p99. Only the last had a thousand commits behind it.
- In a minute of batches on crowded cores, the tablet servers' CPU fell from 1,770 µs a row to about 240, and was then the same for counters as for whole rows. So a counter is not dearer: it had run earlier.

A profile of those warm batches is flat: applying 18%, reading rows 14% on the loader's threads and 5% on the loop, inserts 7%, the log 7%. A batch is 100 parts of ten rows, each with an entry to stage, one to tell and often one to drain, on three replicas.
One client waits for the lead of each batch and not for that CPU, so its ceiling is still the 11,000 to 13,000 rows a second that were calculated earlier.
