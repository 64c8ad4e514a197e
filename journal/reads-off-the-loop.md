# Reads off the loop, and compaction debt

## The problem

A tablet server's one loop read RocksDB for point reads, for conditions and patches, and at apply. With half a millisecond added
to each disk read, the servers at 25d7350 stopped keeping up: of about 320,000 writes, 292,000 failed after two minutes of retries.

## The design

Whoever is about to need a row *holds* its key. Other threads read it, and every batch that is written also updates the held
rows, so a write that overtakes a read simply wins. Nothing is validated or read twice, and the state machine did not change: its gets
find the row in memory. A prototype instead read again whenever any run had been passed to RocksDB in between.

- A leader holds a request's rows from its arrival until its answer. A follower needs rows only if the entry lacks them, for which
  `StateMachine.prepare` lets it wait. Without that hook, the simulator's new check failed 6 seeds of 8.
- The loop also waited in places that had nothing to do with rows. Deleting a span drained the edit buffer, so spans are now buffered
  too. The change log's trimmer opened a cursor, and so did each new tablet, for its retry records. A loop that was three runs
  ahead inserted one itself; now it stops applying.
- The threads call `get` for each row, not `multiGet`. A turn has two or three rows at this rate, and a bound on the bytes can
  only be kept between calls. The two were not compared.

## What it gained, and cost

`bench/full-servers` at 10,000 mutations a second on 100 tablets, with everything on one virtual machine of 8 cores. Windows were 12 to
20 s, soon after a start, so the CPU includes some compiling. The machines' speed drifted: **the same build's p99 varied fivefold**.
"Before" is 25d7350, "loaded" 01f69381, and "paced" 04a6642c.

| | build | µs a mutation | write p50, ms | write p99, ms |
| --- | --- | --- | --- | --- |
| warm, 2M rows, 30 clients, alternately | before | 256, 240, 245 | 9.5, 10.4, 9.5 | 24, 31, 27 |
| | loaded | 274, 270, 265 | 12.5, 15.7, 16.0 | 45, 63, 49 |
| | paced | 293, 265, 267 | 9.3, 14.5, 19.8 | 24, 46, 71 |
| slow reads, 2M rows, 30 clients, alternately | loaded | 306, 302, 312 | 14, 39, 23 | 67, 146, 97 |
| | paced | 288, 333, 324 | 38, 40, 19 | 128, 123, 80 |
| the same, 20 minutes earlier, before followers prepared | | 306 | 7.6 | 28 |
| slow reads, 4M rows, 150 clients, one run each | before | | 93,000 | timed out |
| | loaded | 298 | 38 | 173 |
| | paced | | 64,000 | 98,000 |

So a slow disk no longer brings the collapse by itself, but **the target of 25 ms is missed, and a warm store pays**: about 22 µs a mutation, and
twice the p99. The likely cause of the latter is that a request with a read misses a turn, which is 8 ms on a machine this busy, and holds
up those behind it. That was not isolated. The guess that one hand-over a turn would make the loading free was wrong.

**Pacing** sent the round that confirms a point read's leader with the next turn's entries, to save four messages a read. It saved no CPU that could be
measured, was better at p99 in four pairs of six, and raised a warm read's median in every pair. It was taken out again in fb85d253.

## The collapse that is left

With 150 clients that start at once on these machines, the loop can fall a second behind, and then never catches up. It happened to "before"
with a warm cache on servers that had just started, and to "paced" above. Turns of the loop took about a second. From the code: a client
gives an attempt one second, drops a later answer, and sends the request again, so from that delay on most work is wasted.
Taking late answers, and bounding a client's retries, are the next things to try.

## The profile

`perf` on one server with "loaded", 150 clients and a warm cache, as shares of its CPU: the loop 67%, of which the kernel 20. Handling Raft messages
24, which includes most of applying (9) and preparing (2.4). Sends 11, the log's writes and syncs 9, gets 9, inserts into RocksDB 5, proposing 3. Nothing on the tablet
side is worth more than a few percent, so retry and progress records were left alone: the cost is that each row has its own entry.

## Compaction debt

RocksDB compacts level 0 first, and writes were held only for that level, so a fast load filled the levels below it. Now they are also held while the
bytes that are not merged pass 96 write buffers plus a quarter of the merged ones.

This is a model of 50 GB at 1/64 of the size: `RocksStore` alone, buffers and files of 1 MB, and 3.2 million rows of 242 bytes that hardly compress. They were
loaded in random order at full speed, and then as many were overwritten at 50,000 a second. Each cell is one run, on a busy machine.

| | load: amplification; peak disk ÷ live | overwrites: the same |
| --- | --- | --- |
| before | 4.2; 1.86 | 9.8; 1.70 |
| **debt bounded** | 5.7; 1.43 | 9.2; 1.43 |
| and buffers twice as large | 4.4; 1.27 | 8.0; 1.44 |
| and buffers four times as large | 3.4; 1.48 | 6.1; 1.59 |
| and a first level three times as large | 4.6; 1.26 | 8.8; 1.51 |
| the same, with 48 files in level 0 | 4.1; 1.35 | 7.6; 1.51 |
| the same, with 96 | 3.6; 1.20 | 6.1; 1.55 |
| universal compaction | 3.6; 2.07 | 5.2; 2.79 |

The bound meets the target of 1.5 for the disk. The load took 32 s instead of 20, since it now pays its debt as it goes.

**No option reached an amplification of 4, and none was taken.** Larger buffers would not fill: the Raft log forces a flush after 256 MB or about 260,000
records, which is half a minute of single writes, and a longer log makes a longer restart. A wider level 0 adds a filter probe for each file to every get.
Fewer, larger entries would lift the first limit too.

The block cache now takes a twentieth of the memory, up to 400 MB, which is about the filters and indexes of a full server. In a prototype
512 MB halved a get's file reads, from 1.8 to 0.9. That was not measured again: the benchmark keeps 48 MB, or its small table would fit.
