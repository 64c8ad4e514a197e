# A numeric is exact, or the statement is refused

## The problem

DuckDB has no type for a quotient, so a quotient was a double, and its exact digits came from a *recipe* (`7;3;/`) only where some rewrite had asked for one.
Wherever none had, the double was believed. Five rounds of mending added guards for the ways in which a double can be wrong
([cancelled terms](bugs/33-exact-numbers-through-doubles.md), [boundaries](bugs/doubles-decided-for-numerics.md)): sizes of terms, cut digits, two reruns and a notice.
Each round left new cases. A `DELETE` by `a/10.0 + b/10.0 EXCEPT (a+b)/10.0` removed 12 of 60 rows where PostgreSQL removed none, and a plain `sum(a / b)` had a wrong last digit.

## The rule

A double that stands for a numeric reaches no result, and decides only where `ErrorBounds` proves the outcome. Every expression that turns a floating numeric into
something else needs a rule in `Decisions` or `Keys`, and the `default` branch is `0A000`. Only an operator that reads a sample under 100% for an estimate is exempt, so a
dimension's figures inside such a query are exact too.

What a recipe could not follow is restated first (`ExposeNumerics`):

| construct | becomes |
| --- | --- |
| `INTERSECT`, `EXCEPT`, with or without `ALL` | One form for all four: a `UNION ALL`, a row's number among its equals on the left, and the count of its equals on the right. |
| `sum(DISTINCT …)` and its kin, `mode` | A window marks the first of each group's equal values. |
| arrays | An array of recipes. Those that are searched or sorted pass as `jsonb[]`, whose numbers already compare by value. |
| `random()`, recursion, `unnest`, a write's held subquery | The value is worked out once, and travels as the text of its digits. |

Still refused: the second row under grouping sets, a `RANGE` frame with an offset, a series with volatile bounds, and a recursive `UNION` without `ALL`.

## Options

| option | outcome |
| --- | --- |
| More guards on doubles | Lost: that is the history above. |
| Carry every floating numeric as text, in one forward pass | Not built. It is closed by construction, but the planner cuts top lists and the sample's executor filters by the *shape* of a recipe and its double, and estimates need the doubles. The search for recipes was kept, and only what it cannot see through became text. |
| Doubles first, and a rerun near a boundary | Deleted. A shown sum always needs its digits, so the first run only paid for sums that are rounded and nothing else. |
| Keep the estimator's plan on a 100% sample | Its scaling and its probes read doubles, so ordinary queries such as an average of counts were refused. Such a query is now planned again without them. |

## Making it cheap

- **One evaluation a row.** An exact sum worked each addend out four times, once for each run of digits and once for the scale. Now one call cuts it into limbs of 18 digits, in a column of its own.
- **Logarithms in binary fixed point** (`FixedPoint`), from the double's guess. The library's decimal series remain as the twin in `LogarithmsTest`.
- **A change of unit takes no recipe a row** (`UnitQuotients`). The benchmark's dashboards have `sum(seconds / 3600.0)`. PostgreSQL rounds each quotient, but what that drops is a remainder of whole numbers, which both engines can sum.
  The first version took any dividend. It repeats the dividend some 40 times, and one with a power in it made the statement too long for a sample, so it takes only a little arithmetic on columns.
- **Unread doubles are dropped.** They also failed where the numeric does not, as in the root of a difference that is zero but for its error.

### What it costs

200,000 rows, with each cluster and PostgreSQL 18 (no parallel workers) on the same 4 quiet cores. The three took turns, four times, each time with another filter. The figures are milliseconds: the median
of the last three runs, and in brackets the first run of a second session. `a` is a `bigint`, `b` an `integer` and `x` a `numeric(12,2)`. Most ranges were within a third of their medians.

| query | PostgreSQL | source, 363c5914 | source, now | 100% sample, 363c5914 | 100% sample, now |
| --- | --- | --- | --- | --- | --- |
| `sum(a)`, as a control | 14 | 92 | 114 | 28 (228) | 33 (132) |
| a rounded ratio of sums, `avg(x)` and `stddev(x)`, by 20 groups | 52 | 138 | 119 | 26 (503) | 54 (353) |
| `count(*) WHERE x / b > 0.5` | 41 | 123 | 95 | 36 (756) | 23 (710) |
| `avg(a / 1024.0)` | 45 | 86 | 105 | 30 (62) | 39 (64) |
| `max(a / 1024.0)` | 26 | 73 | 66 | 16 (39) | 16 (50) |
| `sum(a / 3600.0)` by groups, sorted | 46 | 114 | 185 | 35 (273) | 50 (286) |
| `round(avg(100.0 * a / b), 1)` by groups | 56 | 742 | 347 | 59 (100) | 36 (2,336) |
| `sum(a / (b * 1.0))` | 44 | 99 | 363 | 29 (132) | 30 (3,294) |
| `stddev(x / b)` | 35 | 98 | 681 | 36 (616) | 24 (6,924) |
| `sum(ln(x))` | 373 | 65 | 461 | 21 (293) | 30 (5,136) |
| `avg(power(x, 0.5))` | 1,662 | 145 | 985 | 26 (86) | 39 (4,578) |
| `sum(DISTINCT x / 3)` | 107 | 234 | 698 | 226 (545) | 494 (1,481) |

The rounded average was exact on the source before, so its row shows what one evaluation a row gains by itself. The other gains were not timed apart.

The first run on a 100% sample is the worst cost. The sample's executor derives each limb as a column of its own, so it works a row out seven times or more, and then caches it; each replica pays that once, and
the power did in three runs of four. Sending such a query to DuckDB would make every run cost about what the source's does. That was not built, since dashboards repeat their panels. [Shards now work each row out once](scalars-in-java.md), and one quotient without any text.

## How much is still answered

`RandomNumerics` with seed 7 gave 1,380 statements: 30 of each of its 46 forms, of which six are writes. Each went to PostgreSQL 18, to 363c5914 and to this version. Queries alternated between the source
and a 100% sample. "Right" means the same text in every cell.

| outcome | 363c5914 | now |
| --- | --- | --- |
| right | 925 | 1,361 |
| equal but for trailing zeros, or in the first 13 digits | 254 | 0 |
| wrong | 59 | 0 |
| another error than `0A000` | 105 | 0 |
| refused | 37 | 19 |

Of the 925 that 363c5914 got right, 917 (99.1%) are still answered, and 1,170 of the 1,179 that it got right or nearly so. Of the refusals, 18 are `RANGE` frames, and one is a series whose bounds call `random()`.
`ExactOrRefusedTest` runs 276 such statements, and fails if one differs or if a twentieth are refused.

No panel of the three corpora in `bench/` is refused for its numerics. Those refusals come from the plan alone, so each panel was run on empty tables, on the source and at 100%, and explained at 1%.

## Found on the way

`floor`, `round` and `div` of a quotient were cut in whole numbers, as if PostgreSQL rounded once. It rounds the quotient to about 16 digits first, so `floor(200000000000000000::numeric / 3)`
ends in 7. All three evaluators now work such a quotient out if its dividend has 17 digits and lies next to a boundary, and `div` takes the remainder off first.

## Left

- The room for an exact sum is guessed from the recipe: 54 digits on each side of the point, 126 after it for products, and 342 for powers. A longer addend is `0A000`.
- One division that is cast to a float keeps its double, which can differ from PostgreSQL's float in the last digit.
- `INTERSECT`, `EXCEPT` and `DISTINCT` aggregates of quotients bring all their rows to the gateway.
