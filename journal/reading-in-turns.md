# Reading clients' sockets once a turn

## The problem

A single mutation cost three tablet servers over 200 µs, and a round of trimming had [left that where it was](paying-for-each-turn.md). The profile was flat, because each
mutation went through every stage alone: a packet woke the loop, and a turn of 4 ms gave a tablet 0.7 mutations. A prototype that read clients' sockets every 8 ms had given 123 to 139 µs for
195 to 214, and 74 to 78 with one tablet a server, which bounds what one log for a leader could give. The target was 100 µs.

**The target is missed.** Turns save about a quarter, and one log would add too little to pay for itself.

Old (bd1343cf) and new (8805d2d4, which also has the elections against late servers) ran at the same moment on a 32-core machine with no other work, on eight cores each. Cells are the range of three runs with three windows each. All passed their checks.

| three servers | old | new |
| --- | --- | --- |
| µs a mutation | 225 to 251 | 164 to 199 |
| write p50; p99, ms | 5.6 to 7.3; 15 to 26 | 10 to 11; 18 to 31 |
| point read p50, ms | 1.6 to 2.3 | 8.3 to 9.3 |
| answer age p99, ms | 100, 82, 88 | 110, 99, 73 |
| one waiting client beside that load: p50, ms | 5.2, 5.5, 4.6 | 7.2, 5.9, 6.6 |
| 32 waiting clients: writes a second | 6,427, 7,433, 7,682 | 7,923, 8,111, 7,896 |
| the same with batches of 100 | 74,300, 84,000, 80,600 | 66,200, 71,600, 69,900 |

Six servers at 12,000 a second ran once, on twelve cores each: 361 to 389 µs became 265 to 274, where the target is 130. Their batches did 75,900 and 81,500 a second.

**Batches on three servers are 11 to 15% slower,** in all three runs, and that is not traced. They now count as awaited, so a server may hurry their first requests into small entries. That is the first thing to test.

Earlier, these ran one after another on seven cores of their own, in a machine whose other cores were overloaded. Each cell has a run's three windows.

| | µs a mutation | write p50; p99, ms | 32 waiting clients: writes a second | batches of 100 |
| --- | --- | --- | --- | --- |
| 00992adb | 199, 228, 213 | 11 to 13; 29 to 63 | 7,219 | 64,900 |
| bd1343cf, the old code | 272, 275, 273 | 10 to 21; 36 to 146 | 7,696 | 71,500 |
| 00992adb | 200, 208, 210 | 12; 38 to 63 | 6,031 | 67,500 |

When old and new ran at the same moment, below, waiting clients did 5,237 and 5,194 writes a second, and 43,000 and 48,400 in batches.

## The method

`bench/write-costs servers` has 126 real clients with TLS give 10,000 single writes a second at random instants, with a point read for every ten. Three servers share four cores, and lead 20 tablets each.
It counts their threads' CPU without the compilers and RocksDB's flushes, and checks the table's rows and the sample at the end. `CHECKOUT` runs it on an older commit.

All machines were virtual and shared, and one build's figure moved by a quarter with its neighbours' load. So only figures of one table can be compared.

## The design

[The notes](../docs/internals/turns.md) describe it. These were the choices:

| question | options | chosen |
| --- | --- | --- |
| How a socket is left unread | Sleeping between turns would delay replication and ticks too. Turning reads off and on costs two system calls a request. | A second epoll set. A socket moves between the sets under a wrapper of its registration, so Netty does not notice. |
| Which sockets | A second connection for patient writes would double a client's thousand, and leave out clients of 0.5. | The server counts the urgency of each socket's requests. The protocol is unchanged. |
| How to tell a waiting caller | Any one awaited write could make a socket prompt. But a caller on a random schedule of 80 a second looks awaited about 15% of the time, by calculation. | A majority. |
| Batches | Only lone writes could be awaited, so a caller that waits for lists or pipelines would have paid a long turn for each. | The rest of a batch counts as its first write, for at most a second. |

## What each change gained

Four clusters ran at once on a 32-core machine that had no other work, which they nearly filled. Cells are the three windows of one run, in µs a mutation. The old code is bd1343cf, and the new is the first form of the turns, with two syncs in most of them.

| three servers | with the trap limits | without | write p50, ms |
| --- | --- | --- | --- |
| old | 231, 230, 227 | 223, 214, 220 | 10 to 12 |
| turns | 204, 206, 204 | 185, 183, 182 | 12 to 13 |

| a second run, all with turns and without the trap limits | µs | write p50, ms |
| --- | --- | --- |
| as above | 189, 168, 174 | 11 to 12 |
| a sync waits 0.3 ms, not 1.2 | 198, 172, 178 | 10 to 13 |
| followers apply only at each tick | 184, 162, 165 | 11 to 12 |
| one tablet a server | 172, 156, 146 | 10 to 17 |

| a third run: six servers at 12,000 a second | µs | packets a mutation |
| --- | --- | --- |
| old, with the trap limits | 352, 349, 352 | 4.56 |
| turns, without them | 283, 282, 284 | 4.2 |
| the same in teams of three | 249, 241, 250 | 3.6 |

- **One log for a leader's tablets was not built.** Its bound here is 8 to 16%, not the prototype's 40%. One tablet also shares its retry records, which one log would not. The profile agrees: entries, progress records and Raft's messages
  are about a tenth of the CPU, and RocksDB's batches and the timers are shared already. That does not pay for a new format, a way back from it, and a protocol for moving a tablet between logs.
- **Teams of three** save 13% on six servers. A dead server's leaders would then fall on two others, and those two would be the only sources of its repair. `controller.team_servers` stays at 7, and is the setting for whoever prefers the CPU.
- **Followers that apply at each tick** gained 3 to 5%, which is within the noise, and would lag at a failover. It was one condition in `Replica.onProgress`, and was dropped.
- **Huge pages for the heap** gave 229, 232 and 230 µs beside 225, 222 and 231 without, on the old code at the same moment.

**The wait before a sync did nothing, and a count showed why.** A server synced 245 times a second in 125 turns. The wait applied only while the log counted as busy, which lasted 5 ms, so it had always ended by the next turn.
Each turn's first sync went at once, and its peers' entries needed a second. The sync now falls at a fixed point of the turn, and the answers to reads' rounds go with its acknowledgements.

**The prompt path was not prompt.** One waiting client beside the steady load took 10 ms a write, where it had taken 7.4. Short turns double while commits are slow, and the held syncs made them so.
They no longer do while few urgent writes are in hand. On virtual time that client went from 142 to 249 writes a second.

## The trap limits stay

They cost 4% on the old code and 10% with turns. `bench/write-costs servers --fault` stops one of three warm servers for 4 s, as its first fault. This is one run each, on seven cores of their own:

| | answer age p99, ms | write p99, while it is stopped; after | compilers and flushes, µs a mutation |
| --- | --- | --- | --- |
| with the limits | 257 | 133; 152 | 41; 50 |
| without | 815 | 582; 664 | 140; 136 |

That repeats what [a zone's return](a-thousand-servers.md) had shown. Answer age is the number that matters most, and the JVM has no such option for single methods.

## Where the time goes, and what stands in the way

A profile of one server with turns, before the syncs were mended:

| share | |
| --- | --- |
| sending, nearly all of it one answer to one client. A quarter of it wakes that client's thread, which only loopback charges to the sender. | 19% |
| receiving, decrypting and parsing | 16% |
| parsing and applying entries, on three replicas | 18% |
| taking requests and proposing, with 4% for RocksDB's reads | 12% |
| the log's thread | 10% |
| sorting and inserting into RocksDB | 7% |
| Raft and its batches | 8% |

A client sends each server 26 requests a second, so no turn under 40 ms lets two share a packet. A mutation thus pays for 1.1 receives, sends and TLS records by itself, about 55 µs on that machine, and as much again for three applies and inserts.
Those two are the roofline of this protocol, and together exceed the target. Going below needs fewer packets for each mutation, so fewer and larger clients, or followers that store less often than they log.

**Our wrong guess** was that the prototype's gain of a third would carry over. Its load came from one thread that polled, so no answer woke anyone, and its figure included lazy followers. We did not separate these causes.

## What it costs

[A later page](after-the-turns.md) traces these.

Writes that nobody waits for take up to 5 ms longer at the median, and point reads among them 5 to 8 ms. A caller that keeps a fixed window of writes in flight is not seen as waiting, and so has a lower rate if its server takes over 1,000 a second. That was not measured, and neither were `import` and batches under `by_key`.

In `bench/catch-up`, with 20,000 writes a second, one replica and every row sampled, the median write went from 4.3 to 4.9 ms (255f98a1) to 18.7 to 18.9 (058509ab), and p99 from 256 to 340 to 159 to 221. That is not traced either.
By reading, a write whose row has to be loaded on another thread misses the turn that read it, and waits for a second one. A sampled write always needs its row. So would many writes on a store that is larger than its cache, which no run here had.
Proposing such writes at the next short turn would mend that, for one more sync.

## Checks

300 new simulator seeds from 4901000 passed with the client's changes. Of 100 from 4900000 on the first form of the turns, seed 4900091 left two sample servers unhealthy after a rollback, a truncation and a force.
The simulator's load is too light to begin turns, and its network has no sockets to leave unread. So turns have met faults only in the two runs with a stopped server above.
