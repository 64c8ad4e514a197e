# The write path against the first release, on quiet cores

## The question

The own Raft core, reads off the loop and the store's changes were each timed on busy or small machines. What did they gain together?

**The tail is shorter, and a slow disk no longer brings a collapse. CPU did not fall, and batches and loads cost clearly more.**

## The method

"Old" is 162becc and "new" is aa85d1cd, which comes before 161f29d4 moved all idle tablets' time at once. They ran alternately, in the order of the tables,
on a 32-core AMD EPYC virtual machine that ran nothing else. The commands are those in `docs/performance.md`. The new `bench/full-servers` drove both, with `BUILDS` naming
one launcher, so each build loaded its own data with its own client, from the same mix and a new seed. Every run passed its check.

## Single writes on 100 tablets

Latencies are p50; p99; worst, in ms. "Waited" is the seconds that the cores waited for the host's, over both benchmarks.

| run | waited | load, s | cold: µs a mutation | write | read by key | slow: µs offered | write | read by key | idle cores a server |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old 1 | 11 | 14.6 | 238 | 5.4; 14.7; 67 | 6.2; 20.5; 80 | 248 | 113 s; 121 s; 121 s | 116 s; 121 s; 121 s | 0.258 |
| new 1 | 121 | 26.5 | 274 | 4.8; 12.5; 44 | 2.3; 9.8; 26 | 306 | 6.0; 36.6; 98 | 4.6; 26.6; 67 | 0.200 |
| old 2 | 35 | 13.1 | 258 | 6.2; 17.2; 91 | 7.1; 23.2; 34 | 233 | 104 s; 121 s; 121 s | 116 s; 121 s; 121 s | 0.173 |
| new 2 | 7 | 22.0 | 263 | 4.5; 9.6; 48 | 2.3; 6.0; 16 | 270 | 4.4; 10.3; 68 | 3.4; 6.9; 12 | 0.153 |
| old 3 | 19 | 13.2 | 274 | 8.5; 23.2; 77 | 10.9; 31.4; 44 | 238 | 89 s; 120 s; 121 s | 92 s; 121 s; 121 s | 0.169 |
| new 3 | 6 | 17.3 | 269 | 4.4; 9.7; 57 | 2.1; 5.6; 14 | 279 | 4.9; 11.5; 49 | 3.5; 9.3; 18 | 0.173 |

With slow reads, 247,067, 255,254 and 198,479 of the old build's writes failed or had no known outcome. None of the new one's did.

The idle stage ran from 15 to 30 s after a restart, probably while code was still being compiled. It misses the target of 0.02 and cannot tell the builds apart.
[The runs for idle tablets](paying-for-each-turn.md) leave the compilers out.

## Against PostgreSQL

The old build's collapses took two minutes each, which left no time for the third pair. PostgreSQL ran after the new build only.

| run | batches: a second | a CPU-second | tablet µs | singly: a second | a CPU-second | tablet µs | controller µs | backfill, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old 1 | 186,404 | 44,674 | 19.8 | 9,525 | 4,001 | 199 | 24 | 0.52 |
| new 1 | 172,397 | 31,222 | 27.6 | 8,948 | 3,530 | 231 | 32 | 0.33 |
| PostgreSQL 1 | 335,766 | 26,809 | | 16,725 | 2,459 | | | 0.44 |
| old 2 | 184,781 | 48,038 | 17.8 | 11,195 | 4,694 | 174 | 19 | 0.32 |
| new 2 | 182,098 | 33,953 | 25.7 | 10,219 | 3,676 | 223 | 31 | 0.27 |
| PostgreSQL 2 | 346,585 | 28,398 | | 17,525 | 2,564 | | | 0.43 |

These runs are too short to stand for large ones: on 20 million rows the old build did 6,870 single mutations a CPU-second, and PostgreSQL 18,100 in batches.
The rise of 8 µs a row in batches is on the tablet servers, and was not traced. Longer runs would show how much of it is compiling.
