# Single statements, scattered batches, and a client of 600 servers

All figures are from `bench/sql-writes`, shortened, on one virtual machine of 8 cores that held the whole cluster and the drivers. Its speed drifted
by a third, and a wake-up is dear on it. CPU is the whole process's, soon after a start, so it includes compiling: 13% in one profile.

## A single statement

A prepared upsert was bound again for each execution, and woke its session's thread twice.

| option | verdict |
| --- | --- |
| Virtual threads for sessions | Not built. Sessions need 16 MB of stack for deep statements, and block in native code. |
| Put the values into the bound tree, and plan as before | Not built. It would compile a counter's expression twice for each row. |
| **Keep a compiled statement whose parameters are inputs, and run it on the socket's thread** | Chosen. Anything unusual before the write is sent is left to the session, frames and all. |

The two halves were built together, so their shares are known only for batches, which use the first alone. Before (db11d239) and after, alternately:

| gateway µs | before | after |
| --- | --- | --- |
| upsert, 64 clients | 413, 330, 459 | 170, 216, 233 |
| upsert, 32 clients | 347, 304, 275 | 160, 123, 237 |
| read by key, 16 clients | 670, 417, 646 | 150, 130, 210 |
| a row of a newer-wins batch on one tablet (kept statements, and reads in groups of 8) | 143, 97, 218 | 26, 29, 36 |

In a quieter half hour, with a longer warm-up, the same design took 120 to 137 µs with 64 clients and 90 to 121 with 256, against 282 in one earlier run. In that profile
making the mutation from the statement is 4%, and sending the reply 15%. The rest is wake-ups and system calls spread over three kinds of thread.

**A wrong guess:** that running the client on the node's I/O thread would save a third, by removing two wake-ups. It gave 132, 172 and 132 µs against 127, 137 and 136.
Sending a batch's answers after each group, in the same build, gave nothing either. Both are in df5cefd3, and were taken out. The listener's change to native sockets was not timed alone.

Writes a second hardly moved, because a waiting client is bound by the tablet servers' turns.

## A scattered batch

The documented order, rising timestamps and nothing after an error, costs a commit for each change of tablet. We looked again for a way round, on paper.

| option | why not |
| --- | --- |
| Read all the rows first to rule out errors, then send to all tablets with timestamps assigned in order | Any other entry takes a tablet past its assigned timestamp. By then later statements have committed elsewhere. |
| Leaders reserve the timestamps in memory | A failover, a split or a handover breaks the reservation. An ordinary move would then give `40003`, or a wrong order. |
| Reserve them in the log | Keeps every promise, but is two-phase commit. Closed time, pins and merges would all have to respect it, and a gateway that dies holds the watermark. It is the way to a fast default. |
| Write in parallel, and write again those whose timestamps came out of order | Samples would show the wrong order meanwhile. |

So the default is as slow as it was, and `minitable.batch_order = by_key` gives up the order between keys. Rows a second on ten tablets, from psycopg's `executemany` of 1,000:

| | `strict` | `by_key` | PostgreSQL, one run |
| --- | --- | --- | --- |
| counter | 511, 622, 330 | 26,408, 20,747, 18,381 | 40,445 |
| some columns | 634, 446, 384 | 24,355, 23,379, 18,356 | 38,838 |
| newer wins | 627, 724, 391 | 24,895, 22,121, 21,720 | 45,132 |

On one tablet, newer wins went from 12,253, 13,476 and 10,733 to 28,052, 21,178 and 22,586. That does not last: at over 5,000 rows a second the tablet splits, and
a strict batch of random keys then fell from 16,000 to 419. The gap that `by_key` leaves is probably the last group's read and commit, which overlap with nothing.

## The Java client at 600 servers

The open question was whether a write p99 of 225 ms came from the client or the network. One client wrote 45,000 rows a second, of 240 bytes, to 4,800 tablets
on 600 ports of a stand-in that answers after up to 4 ms, without TLS. Its one thread saturated: nearly every write is a packet of its own, and sending was a quarter of the profile.

| | p50, ms | p99 | µs a write |
| --- | --- | --- | --- |
| one thread (a third run is void: the stand-in had exited) | 625, 774 | 1,369, 1,514 | 32, 28 |
| sockets on three more threads past 32 peers, and the last route remembered | 5.8, 5.3, 5.7 | 49, 20, 27 | 49, 47, 50 |
| the threads alone, one run | 6.1 | 21 | 50 |

So the client alone can explain the miss. It now spends more CPU, since a thread that is behind sends fuller packets. At 90,000 a second the queues' thread saturates, and p99 was 1,060 ms.
Several whole clients behind one would each need all 600 connections, and were not built.

## COPY

Of the CPU for a row of 720 bytes with a 100% sample, the gateway had 15 µs, the tablet servers 99 and the sample servers 38. Reading the input byte by byte was 18% of
the gateway's profile, and it now takes runs. One pair of runs gave 25 and 16 µs, but other work disturbed the second.
