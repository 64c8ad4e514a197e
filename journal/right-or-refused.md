# Exact SQL and import: right, or refused

## The problem

Probing the first release against PostgreSQL 18 and against files from other programs found two kinds of fault. Some queries
failed or were wrong because DuckDB's operators differ from PostgreSQL's. Some files loaded with exit code 0 and other values
than they held. The manual also described several silent differences instead of mending them.

No speed was measured for any of this. The options below were weighed by reasoning, and only the chosen ones were built.

## Subqueries under CASE

DuckDB turns a subquery into a join that runs for every outer row, so `CASE WHEN n > 0 THEN (SELECT 100 / n) END` failed.

| option | why not, or why |
| --- | --- |
| Pull the failure out: return the value and the row count, and raise the error in the branch | Covers "more than one row" and the top projection, but no filter or nested subquery. |
| Copy the branch's condition into the subquery | An uncorrelated subquery becomes correlated on every column of the condition. A condition with `random()` or its own subquery runs twice. |
| **Compute the branch's number as a column, and filter on it under each operator that can fail** | The subquery gains one correlated column with a few values, and each condition runs once. |

A filter on the subquery's tables alone would not do: `count(*)` of no rows is 0, and `100 / count(*)` still fails. `AND` and
`OR` got no such guard, since most correlated subqueries stand in an `AND`, and PostgreSQL promises no order there. The part of
a subquery that runs on the tablets is not guarded either. Both end in an error, never in a wrong value.

The rewrite runs when the plan is printed, so that the estimator and the planner see the query as it was written.

## Grouping sets, frames and keys

- For an outer row with no match, DuckDB makes up one row of NULLs. Wrapping `grouping()` in `coalesce` would mend the reported
  query, but not `GROUPING SETS ((), ())`. The empty sets now get an aggregation of their own. That reads the input twice, so
  `random()` under it is refused.
- The manual said that a PostgreSQL frame "depends on the rows before it", as if that could not be had. The edge is just the
  running maximum of the rows' own edges, which is one more window.
- `to_char(date_trunc('month', d), …)` failed with `42803` because the binder cancelled a cast against its inverse, and so took
  apart the key that it then looked for. Both casts print as nothing, so the shortcut gained nothing and went. Two such shortcuts
  are left, both on a grouped `ARRAY[a, b]` (after `ANY`, and as a JSON path). They give the same clear error.

## What 209 more probes found

Each probe had up to ten expressions over 80 awkward rows. Text functions, three-valued logic, outer joins and the counts of empty
correlated subqueries, where faults were expected, had none. These were silently wrong:

| query | was | now |
| --- | --- | --- |
| `round(sum(b / 3.0), 2)`, `round(ln(x), 20)` | digits past the 15th were made up | `22003` in just those rows |
| `floor` of such a numeric | no notice | the notice for comparisons |
| `array[n, 1]` as text or JSON | `1.000` for `1` | refused |
| computed `'… 10:00+02 '` as `timestamptz` | the offset was ignored after a trailing space | right |
| a correlated `d + span` with spans of a month and of 30 days | one answer for both, as they are equal | right |
| `char(n)` in `LIKE`, `concat`, comparisons and `DISTINCT` | padding dropped or counted | right |
| decades, centuries and `YYYY` before Christ | off by one unit | right |
| `RANGE` over `real` or `time` | other rows at the edge | right |
| `ntile(column)` | read in each row | refused |
| computed `'1e310'::float8` | infinity | `22003` |
| `count(DISTINCT (a, b))` with -0 or equal intervals | counted apart | right |

Refusing every array of mixed scales was the other choice for trailing zeros. It would refuse `array_agg(coalesce(amount, 0))`,
whose numbers are right, so only their text is refused. A notice for every rounded `avg(bytes / 1024.0)` was rejected as noise.

## The last close calls

**Rounding a float that stands for a numeric.** `floor(sum(qty / 3.0))` of three thirds is 0 in PostgreSQL, and was 1.

| option | why not, or why |
| --- | --- |
| Fail near a boundary | `round(sum(cents / 100.0), 1)` lies on a half in a tenth of its groups, and `floor(log(x))` on every power of ten. Kept only for what has no recipe. |
| Fail, and run the query again exactly | Those queries always run twice. Chosen for samples all the same: at first they got the recipe too, and `round(avg(bytes / 1024.0), 1)` left the executor on a 100% sample, whose digits are not estimates. |
| **Give these a recipe, but only where they are rounded or compared** | A sum is three decimal sums, of the whole digits and of two runs of 26 after the point. Logarithms and powers use a library and PostgreSQL's guess of the scale, near a boundary only. Showing or sorting them stays cheap, with its notice. |

**Subqueries that no row reaches.** Their reads ran first, and failed the query. Planning them lazily would bring their rows to the
gateway. Now nothing changes until a value fails: then each uncorrelated subquery is tried alone, and replaced by its error.

**A listing that met a wide numeric after its first page** failed, as DuckDB would give the rows in another order. But a gateway
hands out no row before a shard has finished, so the shard just starts again and says so.

DuckDB moves `+ 1` to the constant side of a comparison, and so missed an overflow. Such operands are now hidden from its optimizer.

## Import

The rule is that a file's own types win over options, and that a well-formed row which probably means something else stops the
import and names the option.

- DuckDB reads a Parquet decimal of more than 38 digits as a double, before any cast. Reading it exactly needs a second Parquet
  library, so it is refused.
- A stray quote in TSV swallows rows. Turning quotes off for TSV would misread what spreadsheets save. The import stops only when
  every line of a quoted value has enough delimiters to be a row. Commas are exempt: prose is full of them, and CSV defines quotes.
- `\N` as NULL by default would still misread a dump's `\t` and `\\`. So both stop, and point to `--null` or `\copy`.
- Found on the way: `0.123` under `--decimal-comma` was 123; `--time-zone +09:00` was west of Greenwich, as POSIX has it; rows that
  sorting had put above the header were skipped as titles; a Parquet `float` of 134217736 became the integer 134217730; and COPY
  took a stray carriage return for the end of a row.

275 variants of three sample files (200 through `import`, 75 through COPY) then showed one difference with no error: a file that
quotes everything has `""`, which is empty text and not NULL. That stays, as it is COPY's rule and the file says so.
