# Moving times, and the other reasons for which a repeat scanned

## The problem

A shard could move one range on one column of the filter. A time anywhere else was part of the shape, so each repeat was a new shape, with a scan and often new derived
columns. One such panel, at 3.7 s of CPU an ask, was enough to overload a sample. Top rows were never kept, and the removal of a group's extreme cost a pass.

Feldera's manual handles `NOW()` well only in conjunctions of comparisons in `WHERE` and `HAVING`, and warns that `x + NOW()` scans the table at each step.
Dashboards also put it in keys, in `CASE` and under `avg`.

## The rule

`Shape` blanks the parameters. `ScalarDrift` compares two settings of one expression, and finds a number and some *crossings*: outside those rows, the new value is the
old plus that number. Sums and multiples pass the number on. A comparison or a rounding turns it into a range, or a periodic range, of its operand.
Keys and filters must end at 0, and a state takes any other number as a shift. Crossing rows are removed with the old parameters and added with the new.
Too many such rows do no harm, so zones, truncation and the rounding of floats only widen a range.

Only the chosen option of each row was built.

| question | options | choice |
| --- | --- | --- |
| where | Rewrite the query on the gateway. Compare fragments on the shard. | The shard. The planner itself adds `count(nullif(x, 0))`, extremes beside a deviation, and the three parts of an interval, after any rewrite. `avg(x) + d` would also change a numeric's last digits. |
| finding the rows | Evaluate both settings on every row. Solve for the column. | Solve. The first reads a column at each repeat. An age in days crosses once a day, so its index is of the time modulo a day. |
| a changed side of a join | A new shape. A parameter. | A parameter, whose crossing is the keys of the differing rows. Finding them still reads the key column. |
| a removed extreme | All values. Runners-up. Each group's bounds in time. | Four runners-up, for random churn. At a window's edge all four go at once, and strips from its ends are read instead. The group's row count proves a strip complete, so no key has to be analysed. |
| top rows | Places in blocks. Copies. | Copies, with a quarter more as spares. Compaction moves rows, and reading the winners' compressed text was most of a listing's cost. |
| a cancel | Collect the rows, then apply them. Let the refresh finish. | Finish, within a second. Collected rows would hold their derived columns for every block at once. |

## What it gained

One run each by [the kernels' method](vector-kernels.md#figures), but with no other panel reading the same rows first. Between asks, `now` moves by 10 s and 3,000 rows are deleted.

| panel | median repeat before, ms | after | the slowest after, which builds an index |
| --- | --: | --: | --: |
| a count by `now - ts > '90 days'` | 30 | 7.5 | 105 |
| an average age and a `FILTER` on a time, by language | 84 | 7.4 | 93 |
| a count by age in days | 40 | 7.0 | 90 |
| the earliest time in a window | 29 | 5.7 | |
| the 1,000 largest rows, with two texts | 96 | 7.5 | |

The price: a plain window on unordered times got slower, from 5.4 to 9.3 ms to between 9.5 and 12.7. Its edge's rows are now found, and then run once with each setting.

Shard queries on the largest sample in the last 55 s of `SIZE=small bench/dashboards --analysts 100`, one run each, on four quiet cores. Other changes landed between
the two, seeds differ, and scans include windows that are really new. So only the shares mean something.

| folder | scanned before | after |
| --- | --- | --- |
| `corpus` | 270 of 726 | 218 of 903 |
| `second-corpus` | 219 of 746 | 107 of 989 |
| `third-corpus` | 738 of 1,205 | 367 of 1,157 |

A later run of `corpus` with 60 analysts noted the reasons. Of 406 queries 62 were scanned, all as `new`, and 50 of those had a form or a length of window that had not come before.
PostgreSQL confirmed 74 of its answers, and none was wrong.

## Wrong guesses

- **That an extreme could be shifted like a sum.** A shifted float need not be the one that its row now gives, so it could never be removed. The greatest age is kept as the earliest time.
  That at first gave a wrong answer: its result changed while no group was stamped as changed, so gateways kept the old age. `StandingResultsTest` found it.
- **That a repeat costs its rows.** 3,000 replaced rows in 6 million cost 4 to 11 ms. Each block has a fixed price in cache misses, and [each value a checksum](vector-kernels.md#the-checksums).

## What still scans

- A shape that was idle for longer than the retention, so a dashboard that refreshes every five minutes. It needs a refresh before each fold, or a log of dead rows.
- A side whose every row changes, such as each group's own average; and a median of an age.
- A later round whose bounds or names have changed.

A group with a minimum or maximum now takes 72 bytes for it, where it took 16.
