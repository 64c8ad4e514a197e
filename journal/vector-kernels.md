# Kernels in the Vector API

## The problem

A plain scan took 6 to 23 ns a row, against a limit of 0.4 to 1.5 and a target of 3. [The first executor](scan-executor.md) had done without the Vector API, for its flag and its warning.
Only the commands that run queries now get the flag.

## What was changed

- Values are tested at their stored width, and widened and packed under the bitmap's words, with no list of rows.
- A bitmap of NULLs is copied to the heap once. Each of its words had been fetched through a checksum.
- `count(nullif(x, 0))`, which stands beside every sum on a sample, counts zeros in the vector that the sum has read.
- A count and up to three sums share a loop, unchecked while a running bound rules out overflow.
- Division by a constant goes through doubles. A column that feeds only extremes is skipped where its block's bounds cannot change them.

## Figures

The executor alone, with one scan thread, on three copies of a shard of `bench/corpus` (6 million rows) on an AMD EPYC with AVX-512. Old and new ran alternately three times on cores of their own,
while the machine's other half was overloaded. A range spans the three runs, each the best of three scans. Checksums of the answers agreed. The changes were not timed one by one,
except that counting zeros alone took the sums by a code from 23 to 13 ns, in one run on busy cores. A repeat removes 3,000 rows that another panel has just read.

| panel | before, ns a row | after | with AVX2, one run | repeat before, ms | after |
| --- | --- | --- | --: | --- | --- |
| totals | 7.9-8.6 | 3.7-4.5 | 5.8 | 3.8-6.0 | 2.2-3.4 |
| totals under three conditions | 6.8-9.4 | 4.0-5.4 | 6.0 | 5.5-6.6 | 2.9-4.0 |
| the first and last time | 4.2-5.1 | 2.5-3.4 | 4.6 | 2.7-3.7 | 1.6-2.3 |
| a series in a window of unordered times | 5.6-7.8 | 6.4-7.1 | 6.5 | 5.4-9.3 | 9.5-12.7 |
| a series of floats by region, 5,040 groups | 18-24 | 14-17 | 19 | 8.8-11.4 | 7.3-10.5 |
| a count by two codes | 6.8-8.9 | 5.1-6.3 | 8.3 | 3.4-4.0 | 2.2-3.5 |
| two sums and their companions by a code | 17-23 | 7.0-8.1 | 11 | 5.2-6.9 | 2.5-3.6 |
| the same in four hash parts | 18-24 | 9.5-11 | 16 | 7.6-8.6 | 2.8-5.0 |
| an average of reals and a minimum by a code | 20-23 | 12-16 | 14 | 6.5-7.6 | 2.1-3.2 |
| `CASE` and `FILTER` by a code | 16-20 | 9.9-10.5 | 14 | 6.7-7.4 | 3.2-4.4 |

The scan that builds a window's indexes went from 13-15 to 24-27 ns a row. That was not profiled; the scalar loops that it uses are now seldom warm.

With vectors held to 128 bits, the first version took 20 ns for the totals and 30 for the sums. Comparisons of 64-bit values now use plain loops there, which gave 7.7 and 13 on busy cores.
Most panels then cost about what they did before the Vector API.

## The checksums

One core, over 512 MB outside the heap, one run:

| read | ns |
| --- | --- |
| in order: copy alone; with a CRC for each kilobyte; for each 256 bytes | 0.051; 0.058; 0.075 a byte |
| a kilobyte from anywhere: alone; 16 copied before any is checked | 595; 315 |
| 256 bytes likewise | 531; 142 |

**A wrong guess:** that checking slows scans. A profile charges it with the wait for memory, and it adds a seventh to a bare copy. It hurts repeats, which want one value of each kilobyte.
Smaller chunks would take four times the heap and slow scans, and were not built. But all panels want the same replaced rows, so `CheckedNumbers` keeps values that were checked once.

## Why the target is missed

The profile is flat. After the change, copying from memory was 17% of the samples, widening 8%, the shared sums 4%, counts 4%, and the look-up of groups and the sums of floats 3% each.
A batch still makes about ten passes over 64-bit values, where the prototype made three over 32-bit ones. Next would be cells computed as `int`s straight from the stored codes,
and states indexed by cell. Nothing was run on an ARM processor.
