# One compiler for scalars, with a Java body for each function

## The problem

Shards and gateways had an evaluator each, and both leaned on DuckDB.

- Rewrites wrote their formulas as DuckDB text (`Scalar.Raw`). The gateway parsed that back and ran it untyped, so a `bigint` could hold a double.
- For `ln` or `to_char`, the gateway ran the query with NULLs, asked the worker for the missing values, and ran it again. Past 500 values it gave up.
- On a shard, one product over 18 digits, or an interval among the results, sent the whole fragment to DuckDB at every repeat.
- An exact sum of quotients derived each of its seven limbs apart, from a recipe in text: 15 µs a row.

## The design

A call holds its `Builtin`. That has the function's DuckDB SQL, and perhaps a `JavaBody`: plain code for one row, in `sql.compute`. The scan's `Compiler` serves blocks and pages.
It takes a kernel if there is one, and otherwise applies the body (`RowFunction`). The binder folds constants with the same bodies.

| question | options | choice |
| --- | --- | --- |
| How rewrites write formulas | Keep the text, and bind it once when planning; or build calls | Calls (`Reals`, `FinalFunction`). Bound text would be shorter, but its types would be checked only when a query reached it. |
| Rare values, such as a date in words | Copy all of DuckDB's behaviour; or decline | A body declines, and DuckDB computes that column or query. So bodies stay short. |
| Wide numerics | Always 128 bits; or by the data | By the data. Nearly every sum and rounding has a type of 38 digits and a value under 18. `Speculation` runs the 64-bit kernels until one overflows, and then compiles that node again. |
| Equal subexpressions | Compute each for the whole batch; or on demand | On demand: each use computes the rows that no earlier use has. Otherwise a division would see the rows that its `CASE` keeps from it. |
| What a shard computes in place | Whatever has a body; or only numbers, times, intervals and recipes | The second. A function of text is cheaper once for each dictionary entry, and cached. |
| Intervals in groups and sorts | Accumulators of their own; or cells that sort | Cells that start with the length. The extremes, keys and top lists of strings then take them as they are. A day and 24 hours have different cells, so a shard cuts no such groups. |
| Recipes | Move `ExactDigits` to the printer; or work recipes out where they are built | The second. Any fragment may still run in DuckDB, and all shards must give the same columns, so plans keep their recipes. Within an expression Java passes the decimal on. |

One quotient of two ordinary numbers needs no decimal at all. `LimbFields` does the long division in `long`s: a double guesses each limb, and the wrapped remainder corrects it.

## What it gained

400,000 rows in a 100% sample and 20 groups, with a whole cluster on 4 quiet cores. Commits de489e6b and 2ba24204 took turns, three times. Each figure is milliseconds as the client saw them: the range of the
three turns' medians. "New" changes a constant in the expression (four runs after a first), and "refiltered" only the filter (three runs). The answers were the same, except that the old version's
run of the second row was stopped after its first query, so that row was not compared.

| aggregate | change | new, before | new, after | refiltered, before | refiltered, after |
| --- | --- | --: | --: | --: | --: |
| `sum(a * x)`, over 18 digits | 128-bit kernels | 209–243 | 80–90 | 180–244 | 90–163 |
| `sum(a / (b * 1.0))` | long division | 6,040–6,094 | 120–172 | | 67–157 |
| `sum(x / b * 100)` | recipes without text, once for all limbs | 4,652–4,687 | 275–313 | 47–61 | 209–275 |
| `count(*) FILTER (WHERE x / b > 0.5)` | kernels for the doubles that decide | 177–245 | 69–124 | 27–40 | 65–86 |
| `avg(ln(x::float8 + b))` | kernel | 56–83 | 51–58 | 17–33 | 41–50 |
| `max(e - s)` | intervals as cells | 101–138 | 61–79 | 103–128 | 59–69 |
| `avg(e - s)` | kernels for an interval's parts | 202–235 | 56–87 | 39–42 | 47–78 |
| `sum(a)`, as a control | | 50–62 | 130–152 | 65–77 | 97–156 |

**The control got slower, and the first rows with it.** The queries ran in that order, but with the control first, on a cluster that had just started, and the later commit has other changes too. In one run on busy cores, the same sum
fell from 2,410 ms of CPU to about 130 within 20 queries, which is what a sum of narrow numbers then took. So it looks like warming up, but that was not traced, and the gains of the first two rows are probably understated.

**What is computed in place is not cached.** Four expressions that used to be derived are slower under a new filter, `sum(x / b * 100)` by five times. Their first use is up to 16 times quicker, and a repeated panel reads only changed rows either way.

On a gateway, one expression over a page, with its compilation. Each is the best of eight, in one run on quiet cores.

| expression | 10 rows, µs | 131,072 rows, ns a row |
| --- | --: | --: |
| a scaled count | 3.4 | 1.3 |
| an average | 2.3 | 4.4 |
| `ln` | 1.1 | 6.8 |
| a product in 128 bits | 6.0 | 12 |
| an average against a constant | 8.5 | 21 |
| `round(100.0 * a / nullif(b, 0), 1)` | 16 | 37 |
| `to_char` of 90 days | 11 | 65 |
| unique text joined to a number | 6.6 | 244 |

A loop over `long`s needs about 1 ns a row, and the scaled count is there. The prototype's 128-bit product took 3 to 4 ns, without a range check or a result column; another run of this one gave 5. A body costs 10 to 40 ns,
and was not tuned further, since a kept final step computes only the rows that changed.

## Wrong guesses

- **That typed calls would be as opaque as text was.** The checks of decisions read the inside of a confidence bound, took its `= 0` for the analyst's test, and refused 23 fair queries of the tests.
- **That an exact logarithm could be computed in place like the rest.** A sum of them took over 5 µs of CPU a row, on busy cores, where a look-up table had served. Its digits are derived again, though once and not for each limb. Under a new filter it then took about 2 µs there, since the limbs are cut anew.
  Those that decide only at boundaries, as in `floor(log(2, n))`, stay in place and are remembered.
- **That DuckDB's SQL was the safe twin.** `ProjectionTest` runs every body beside its SQL, on edge values. It found three wrong SQLSTATEs on DuckDB's side, and a series of long numerics that passed its stop.

## Left

- A group's key of more than 18 digits still sends its fragment to DuckDB.
- `Scalar.Raw` remains for what only DuckDB runs: the printer's own rewrites, the binder's lambdas, and percentiles and distinct counts over plain rows.
- Functions with a body are written twice, in SQL and in Java. Only the test keeps the two alike.
