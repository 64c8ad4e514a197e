# Lanes: overload without collapse

## The problem

[The first design](admission.md) knew what a connection had cost, and nothing of a panel. On unseen dashboards two dear panels of fourteen took the light ones' p99 to 58 s:

- Quick queries leave and slow ones stay, so the slow ones came to hold all 24 places of their user. A BI tool is one user.
- At the staleness limit an attempt was cancelled, and began again from nothing.
- A busy replica was hedged, and the other ran the query in DuckDB as a suspect. 150 of 152 fallbacks were of that kind, with no server lost.

## What was built

| part | rule | why this way |
| --- | --- | --- |
| Lanes | Gateways and shards queue a query only behind those within a tenfold of its measured cost, builds apart from repeats. | With two lanes, a panel of 60 ms that is once taken for dear waits behind one of 26 s. |
| Cost | The lesser of the last two measures, by shape, or else by the family of shapes that differ in their constants. | One pause or one rebuild must not move a light panel. A new threshold in a known panel is not a surprise. |
| Declining | A light attempt forbids shards to scan. One that lacks the shape says so, and the query moves to a lane for builds. | Only the shard knows what it keeps. A gateway's belief is wrong after a failover or an eviction, and for all that other gateways have built. |
| One build | Others who want the shape wait for it with no turn and no thread, on both sides. | They used to wait on its lock, each in a turn. |
| Refreshing | A slow answer is held while the query runs again at a new watermark. If that fails, the held one is sent. A build may take six staleness limits. | Nothing finished is dropped. A query that has taken its block's snapshot of the source is not refreshed past it. Second runs that follow no build are limited to a tenth of the answers, or an overload would double itself. |
| Hedges | After 100 ms of silence the other replica may answer from what it keeps, and after 400 ms it may scan. Only a server that is lost during a scan makes a suspect. | The collector's pauses were 100 to 195 ms. |
| Refusing | A dear repeat fails at once if eight of its user's wait, and its lane's first has for a quarter of the staleness limit. | Lanes cannot help a light panel that has no connection: `workload`'s pools have 50. This was added last, and has not been timed. |

The seven nested retries of a query became one loop over `Setback`s, each with a bound and a remedy.

## Wrong guesses

- **Wall time as cost.** The first version (879ed963) took the time in which no shard was awaited for the gateway's work, in the belief that sessions were virtual threads. On full cores every
  panel then looked dear, and went to a narrow lane. With 150 analysts of `bench/third-corpus` and the whole cluster on four cores it missed 103 panels where its parent missed 29, with the shards half idle.
  `WorkClock` now counts threads' CPU, and the time spent waiting for DuckDB.
- **One light lane up to 30 ms.** A new panel on 2 million rows a shard is under that, so a burst of them can stand in front of every refresh. Builds from 2 ms, and the look-ups of new shapes, now have lanes of their own.
- **A test that passed without its fix.** The grace of builds was at first not applied while waiting for shards. The test's function was cached row by row, so four cancelled attempts finished it. It now uses work that nothing caches, and counts the attempts.

## Measured

Four light panels, 40 a second in an open loop, on 4 million rows at a true 1%. The whole cluster shares four quiet cores, so the gateway feels the shards' load too. The burst is 300 new panels at once. The dear load is 60 connections of the
same user, each asking for an MD5 of every row with a new constant. All give up after 20 s. These are single runs, and the later commits have other changes too.

| light panels' p50; p99, in ms | calm | in the burst | beside the dear load | the burst's own median age |
| --- | --- | --- | --- | --- |
| before lanes | 10; 21 | 78; 360 | 20,000; 32,024, and 383 of 800 failed | 569 |
| 04ddda7e, with one light lane | 11; 28 | 485; 4,460 | 30; 201, and none failed | 80 |
| c89c8c2f, with lanes for brief builds | 7; 27 | 1,415; 6,486 | 28; 221, and none failed | 87 |
| with the first replica asked again | 7; 20 | 60; 489 | 24; 128, and none failed | 62 |

At 04ddda7e none of the 60 dear queries ended within its 20 s, where 16 had before: 32 began as untried, and shared the cores. A family now counts as dear as soon as its first build has run for 300 ms, and then 23 ended in time.

**In the burst, light panels at first fared worse than before lanes,** and the lanes for brief builds did not mend that. The likely cause, found by reading: a loaded replica is often over 30 ms short of the watermark, the other one
declines, and the light panel joins the burst's queue. Now the first replica is asked again with more patience, and a light shape that must be built again has a lane of its own. The two were timed together.
The aim of 1.5 times the calm p99 is missed on these shared cores: it is 24 times in the burst, and 6 beside the dear load. No profile was taken of that.

`SIZE=small STAGES='heavy failover' bench/dashboards`, with 300 analysts on eight quiet cores, once (a45d7580). Dashboards include their new panels, and the calm minute had the youngest JVMs.

| stage | misses | age p99 at 1% | dashboard p99 |
| --- | --- | --- | --- |
| calm | 0 | 207 ms | 836 ms |
| beside 12 heavy sessions, whose 48 queries were all answered | 0 | 220 ms | 1,319 ms |
| the minute after a sample server is killed | 0 | 133 ms | 514 ms |

On crowded cores the stage `burst` had no miss either.

## Large writes

A gateway let in whatever fitted its memory, so a statement that had begun stood behind minutes of others' rows. Now it begins only while its table's senders hold less than 32 MB, or less than the table wrote in the last few seconds.
It waits for that in order, for at most 90 s, with nothing written. The load is 400 sessions that insert 1 MB each into a table whose syncs take 150 ms, on crowded cores, once each.

| | slowest statement | single rows of another table |
| --- | --- | --- |
| [before](faults-that-outlasted-themselves.md) | 180 s | |
| a window, which a statement leaves after 15 s without an answer | 168 s | up to 18 s |
| which it leaves only if later ones overtake it, or nothing is answered | 123 s, of which 90 are the wait | under 2 s in the last 130 s |

The way out is for a tablet that is down. In its first form a slow table set it off too, and everything was let in. No statement was left half written in either run.

## What is left

- Parsing, binding and estimating come before the turn, so a burst's share of those is not paced.
- The CPU of reads that run ahead on virtual threads is not counted.
- Lanes order the work, but light and dear queries still share the cores at one priority, apart from the shards' long scans.
