# Sides without objects

## The problem

On twenty shards, 30% of the first minute's slowest panels were one join to a million drivers, and at 3,000 analysts about 31% of a sample server's profile lay under joins. Reading the code showed five causes.

| cause | the change |
| --- | --- |
| A side's rows became objects three times: into a page, out of it, and into a shard's index. | Batches become pages and back as numbers and bytes. A side that is just one read goes on as the bytes that shards sent. |
| A kept side's key had the query's own variable numbers, so it could differ with the rate and the panel. | A dimension's plan is numbered canonically. |
| A side's name is the hash of its bytes, in whatever order the replicas gave them. So gateways could each send their own copy, which shards compared as boxed rows. | Sides are sorted by their bytes, and two are compared in one pass. |
| A shard refused a side of over 1/24 of its heap, reckoned at 100 bytes a row, and DuckDB then loaded it for each query. | It takes what fits its cache, at 64 bytes a row: about six times as many narrow rows. |
| A match took loads from two arrays of 4 MB before the column itself. | A side's rows lie in the order of their keys, and a bitmap with running counts numbers the keys. It takes 250 kB for a million. |

A moving date, as in `today - onboarded_on < 365`, also had each shard box the whole side. That was 3 to 4% of two profiles, and now compares the cells as they are.

## Options

| option | why not, or why |
| --- | --- |
| Send sides as packed columns | It is a new format, which 0.5 could not read during a roll. The cost was in the objects, not in the layout. |
| Name a side by a hash that ignores order | Shards keep batches by name and position, and would mix those of two gateways. |
| Sort by the key's value | It needs an order for each type. Bytes have one already, and rows with equal first cells are still neighbours, which merging the variants needs. |
| Columns indexed by the key itself | Holes waste them. The drivers who have a fleet are a fifth of the range, and had gone to a hash table. |

## Measured

01dbe544 against 2912ed33, alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each JVM saw 8 cores, and each of two sample servers had one scan thread. There were 1.25 million trips
and a million drivers. Each run restarts the cluster and asks at once, beside the rehearsals. Times are milliseconds at the client. The answers' 12-bit digests were equal.

| | before | after |
| --- | --- | --- |
| `distance_by_powertrain`, the first join after the start | 2,895; 2,479; 2,467 | 1,487; 1,378; 1,373 |
| `earnings_by_driver_tenure`, next | 2,268; 2,092; 2,052 | 1,052; 1,110; 1,202 |
| `fleets_canceling_above_average`, next | 3,645; 2,917; 3,095 | 989; 941; 964 |
| the same at 0.1%, where it is refused | 4,568; 3,949; 4,093 | 197; 172; 190 |
| the sixth new side of a million rows | 877; 928; 732 | 522; 474; 448 |
| a new scan with a side that is kept, median of six | 66; 52; 50 | 41; 40; 49 |

Only the row at 0.1% shows one change by itself, the canonical plan. The others have them all, and the unrelated changes between the two commits. The last row is within the noise of its third run.
With small heaps (`-XX:MaxRAM=12g`) on crowded cores, a repeat of `distance_by_powertrain` took the shards 3.0 to 4.0 s of CPU before the first of these changes, and 0.16 to 0.20 s after.

## The roofline, and what is left

A million narrow rows are about 12 MB. Listing, sorting, hashing, sending and indexing them should take about 100 ms in all, so a warm new side is five times that and a cold one fourteen.
**So a cold first join alone still exceeds the first minute's target of 1 s.** The first minute's dashboard p99 was not measured for these changes by themselves.

- The steps run one after another on one thread each, and the first time in code that is not compiled yet. A gateway's rehearsal has no large side.
- Each set of a dimension's columns and filters is a side of its own.
- **Any write to a dimension makes a new side,** which is read and sent whole. No corpus changes its dimensions, so no benchmark shows this. A million drivers who change all the time would cost each panel about half a second.

## Wrong guesses

- That sides were not shared among rates at all. Two of the three panels above already were.
- That comparing two sides could assume both sorted. A test shuffles them, as a gateway of 0.5 would, and its repeats then scanned. A side is now sorted first, unless it is in order.
