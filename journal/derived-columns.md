# Functions that the executor does not have

## The problem

The scan executor has kernels for logic, arithmetic and times. The dialect has several hundred more functions, each written
once, as DuckDB SQL, and tested against PostgreSQL. A second implementation would drift. Users' expressions may also run only
in the capped worker process, so every value that DuckDB sees has crossed a pipe. On the corpus's data DuckDB itself spends
100 to 1,900 ns a row on such functions, and the budget for a new panel on coded columns is 5.

## How it was measured

One or two million rows of the corpus's `documents`, in blocks of 62,500, on four threads, beside a checkpointed DuckDB table
of the same rows. Figures are CPU nanoseconds a row, the best of 5 or 14 runs. **The machine's load average was 50 to 110 on
32 cores**, so all are perhaps twice too high, and only ratios of two or more mean much. Cold runs of a million rows spread
the dictionaries' cost over few rows, and include some of the JIT compiler's work.

| expression | kept as | DuckDB | first use, node + worker | later uses |
| --- | --- | --- | --- | --- |
| `meta::jsonb ->> 'server'` | table by code | 1,870 | 25 + 40 | 4.6 |
| `host LIKE '%post%'` | table by code | 10 | 40 + 0 | 3.7 |
| `upper(host)` | table by code | 40 | 305 + 170 | 3.8 |
| `ln(word_count)` | table by value | 25 | 75 + 60 | 9.5 |
| `to_char(fetched_at, 'YYYY-MM-DD')` in Berlin | table by quarter hour | 395 | 60 + 120 | 10 |
| `url_key LIKE '%price%'` | by block, matched in Java | 95 | 150 + 0 | 0.04 |
| `lower(url_key) LIKE '%price%'` | the same | 125 | 235 + 0 | 0.05 |
| `url_key LIKE '%pr_ce%'` | by block | 130 | 210 + 230 | 0.03 |
| `strpos(lower(url_key), '?') > 0` | by block, matched in Java | 120 | 180 + 0 | 0.08 |
| `split_part(url_key, '.', 1)` | by block, from distinct starts | 160 | 190 + 80 | 0.3 |
| `split_part(url_key, '?', 1)`, whose results are unique | by block | 110 | 1,010 + 430 | 0.03 |

The 200 scattered rows of a block that a repeated panel asks for take 6 to 9 µs from a table and about 1 µs from a block's column.

**The aim of 1.5 times DuckDB's CPU on first use is missed for cheap functions of unique text**, which take 3.5 to 4 times,
and 13 times if their results are unique too, since those are hashed to find that out.
Decompressing the pages and moving them is already more than DuckDB's whole scan.

## What each change gained

| change | before | after |
| --- | --- | --- |
| Match plain `LIKE` on bytes, against the nearest pattern that goes to the worker | 250 + 820 | 150 + 0 |
| An engine of one thread for these calls: CPU of a call of one row, in one process | 1,100 to 2,000 µs | 230 to 480 µs |
| Calls of 2 MB instead of 400 kB: the worker's part of `LIKE '%pr_ce%'`, and of `split_part` | 450, 740 | 245, 370 |
| Send only the distinct starts of a text that is split: `split_part(url_key, '.', 1)` | 300 + 370 | 190 + 80 |
| Take `strpos(…) > 0` as a `LIKE` (the figure before is from before the two changes to calls) | 240 + 930 | 180 + 0 |
| One method for each loop over a column, and NULLs without branches (made together): later uses of `ln(word_count)` | 22 to 28 | 9.5 |

## Decisions

**Vectors, not rows.** The worker copies columns straight into DuckDB's vectors and out of them, through two private fields of
the driver. The row batches that other queries use box every value; they were not timed for this.

**Fill on demand, and guess a little.** Filling a whole dictionary at once would make a query of the 1% sample pay for the
entries of the 100% one, and would run functions on values that no visible row has. Filling only what is wanted costs a call
for nearly every block. So a call adds twice as many unwanted entries as it has wanted ones, and at least 1,024. If that
fails it is repeated without them.

**Failures by halving.** DuckDB fails a whole call for one value. Halving finds it in about twice the logarithm of the call's
size, and the failure is cached like a value. After 200 failed calls the query goes to DuckDB whole, which is always right.

**Grains are proved, not sampled.** Evaluating both ends of a span does not show that it is constant: St. John's used to set its
clocks back at 00:01, so the date went forward, back and forward again within the hour. `Grain` derives the span from the
expression, and takes a zone to keep to quarter hours only after its last irregular change, and never before 1973.

**An array is a string.** Packed into one text, an array needs no cache, failure handling or wire form of its own.

**Look-ups are not cached by block.** They are written into pooled memory at only the wanted rows, so a table of a few
kilobytes does not become 20 MB for each expression.

## Wrong guesses

- That a prepared statement keeps its plan. DuckDB 2.0.0 binds one that reads a table function again at every run, which a
  counter in the function showed. That is most of a small call, and why larger calls gained so much. Feeding the vectors through
  scalar functions over `unnest(range(n))` might let it keep the plan. It was not tried.
- That the engine's idle threads would cost a one-thread query nothing.
- That the executor would need step functions from here. It took the common ones natively, and `Grain` is left with
  `to_char`, `to_timestamp` and other functions on top of them.
