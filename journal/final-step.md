# The final step as a kept dataflow

## The problem

A gateway finished a query on boxed rows. Each check ran its part of the tree again for each of up to nine variants, then the answer ran once more, and
a repeat did it all anew. An earlier study of unseen panels measured 1,100 to 2,700 ns a group without checks, and 57,000 with them, for the third panel
below. Its estimate of the limit was 100: a cache miss. Of the three corpora's 180 panels, 15 also left the evaluator for DuckDB.

## Options

Only the last was built, so the reasons against the others are arguments, not measurements.

| option | why not, or why |
| --- | --- |
| Vectorized operators, sharing equal subtrees | Variants differ at the very leaf, in their filter on the hash part, so no subtree is equal. |
| Operators that carry four weights for each row | Thin and unseen groups are no weights, and every operator would have to know of variants. |
| Streams of changed rows, as in Noria or Feldera | Every operator needs a second form with its own copy of its input, and the old values, which a standing result overwrites. |
| **One graph of columns and masks, computed on demand** | A filter renumbers nothing, so group numbers, a join's pairs and the functions of keys do not depend on it, and variants share them without knowing of each other. A repeat is the same code, asked for fewer rows. |

It uses the scan's expressions, hash table and accumulators. It does not use its top rows, which are objects tied to frames, and give no full order or
peers. One sorter serves limits, windows and ordered aggregates instead, and computes a later key only for rows that still tie.

## What it costs now

`FinalStepBenchmark` runs real plans at 1%, checks included, over made-up kept groups with a text key. Figures are ms of the thread's CPU, without the collector's, on two
quiet cores with a 4 GB heap; each is the worst of three processes. A repeat follows 1,000 changed rows, or 20 in the small case. Hash parts make a million groups 4 million rows.

| panel | a million groups: first run | second | repeats: median; worst | 500 groups: median repeat |
| --- | --: | --: | --: | --: |
| the first 1,000 by key | 164 | 4 | 1.8; 2.2 | 0.14 |
| the top ten by a count | 50 | 4 | 3.3; 4.0 | 0.15 |
| the same, `HAVING` an average | 613 | 274 | 9.2; 12.7 | 0.24 |
| the top ten by an average | 54 | 7 | 5.2; 7.2 | 0.08 |
| groups of groups, in four hash parts | 1,068 | 620 | 42.8; 53.1 | 0.31 |
| the top ten of a join of two sets of groups | 413 | 8 | 7.8; 9.6 | 0.17 |
| the top three of each partition | 237 | 6 | 5.7; 5.9 | 0.19 |
| the top ten, with their shares of the total | 54 | 25 | 3.0; 4.1 | 0.13 |
| the top eight and "other", in four hash parts | 937 | 276 | 27.1; 31.3 | 0.59 |

The first column is also ns a group, and shows what columns, sharing and demand give without keeping. Those three were not timed apart, and the boxed evaluator
was not run on this input, so the 57,000 is only a rough comparison. The first column against the third is the gain of keeping, by itself. An unchanged input reads no value.
No corpus panel falls back now; `DashboardsTest` holds that, at a rate of 50% on 4,000 rows.

**Distance from the limit.** Plain top lists are near 100 ns a group. Panels whose checks read every group are 5 to 11 times above it. Their profiles are flat: of groups of groups,
no method has over 9%, and listing rows, scattering into stores and finding a group's members come first. That is the price of a whole array for each node.
Under `HAVING`, the MD5 of the checks' buckets is about a tenth. It stays, since other buckets could change what is refused.
A repeat's limit is about 0.1 ms, a miss for each change. It is 20 to 400 times that, since every node still passes over bitmaps of all its rows.
A small panel's first run takes 2 to 8 ms, in code that the benchmark leaves mostly cold.

## Later changes

These are single runs on shared cores, so trust only the large ratios.

| change | before | after |
| --- | --- | --- |
| A rank that is only compared with a constant is computed for the leaders alone, wherever the comparison stands | "other": 226 ms a repeat at 250,000 groups | 51 to 64 at a million |
| Count each group's rows, instead of walking a changed group to see whether it is empty | `HAVING`: 103 to 141 ms a repeat | 6 |
| A running total keeps four bytes a row where they fit, none for a count, and no group numbers | groups of groups: 308 MB kept | 188 |
| Evict by recency, not by frequency | "other", after eight large panels: 920 ms a repeat, as if never kept | 29, with the two rows above |

## Wrong guesses

- That shared group numbers would be enough for repeats. Computing every variant's columns again would cost about what the second run does above, so nodes had to tell which rows changed.
- That recomputing a changed group from its rows is always cheap. Ten large groups all change every time, so totals over large groups add and subtract instead. They are set up in the second run, which is why that one is dear.
- That demand may skip any value. A refusal can be raised from inside an expression, for a row that a limit then drops. Such expressions are forced for all rows.
- That merging stacked projections helps. It would make the answer's expressions differ from those of its checks, so it is now done only for DuckDB.

## What it gives up

- A final step has one thread, where the boxed one took every core.
- An error in a value that a limit drops is no longer raised. Any other error in a value runs the query again in DuckDB, so that errors have one definition.
- A million groups keep 6 to 190 MB. A dataflow that does not fit is built anew each time. Small and large ones have separate shares of the cache.
- A running sum, or a rank that is shown for all rows, sorts each changed partition again. A join on a changing value, and an unnest, start anew at any change.
