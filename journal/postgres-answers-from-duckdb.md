# PostgreSQL's answers from DuckDB

In a prototype, 22 of 81 tricky queries passed to DuckDB as written differed silently from PostgreSQL. Most of those depend
on types (`a / b`, `::numeric`, `date_trunc`), so they cannot be mended in the text. The front end therefore types every
expression as PostgreSQL does, and prints its own DuckDB SQL for each overload. That is also the allow-list: a function with
no entry does not exist, and no name that a user wrote reaches DuckDB.

## Numerics

PostgreSQL's `numeric` has any number of digits. DuckDB has decimals of 38, and divides them as doubles.

| option | result |
| --- | --- |
| DuckDB's `decimal_division` | Fails while binding for any operand of 38 digits, which every `sum` is ("Needed width 58"), and rounds halves to even. |
| Quotients as `DECIMAL(38,20)` | Not built. A product of two needs scale 40, which DuckDB refuses; 18 whole digits are too few for averages of `bigint`; and 1 / 3e10 keeps 10 significant digits. |
| Quotients as doubles | Right to 16 digits, but wrong where it shows: 201 / 200.0 is just under 1.005, and 29 / 100.0 * 100 is just under 29. |
| **Doubles, with exact rounding** | Chosen. `round` and `floor` of a plain quotient are computed in 128-bit integers. Other doubles are cut to 15 digits before they are rounded or compared. |

The cut to 15 digits was first a `printf` on every row. Now it runs only near a half or near equality. CPU ms to group
5 million rows, on a busy machine, against the nearest plain DuckDB expression:

| key | first version | now | plain DuckDB |
| --- | --- | --- | --- |
| `round(score::numeric, 1)` | 11,230 | 160 | 150 |
| `bytes / 1024.0 > 3` | 1,150 | 170 | 50 |
| `to_char(fetched, 'YYYY-MM-DD')`, now one `strftime` | 2,380 | 310 | 310 |
| `substring(url from '^([a-z]+)')` | 780 | 400 | 380 |
| `floor(extract(epoch from fetched) / 300) * 300` | 250 | 220 | 70 |
| `round(bytes / 1024.0, 1)` | 760 | 700 | 180 |

### The digits of a result

That left every average one to four digits short, and wrong in the units above 1e16. The comparison with PostgreSQL hid it behind
a tolerance.

| option | result |
| --- | --- |
| Exact arithmetic as a Java function in the engine | Not for results: every panel with an average would need the gateway's engine. |
| Send the operands as hidden columns | Not built. `CASE` would lose its laziness, and outer joins and unions would each need rules. |
| **Send a recipe: one text, such as `7;3;/`** | Chosen. It is plain SQL that passes through `CASE`, joins, windows and unions like any text, and Java works it out by PostgreSQL's rules of scale as the row is sent. |

Median ms on a shared machine, against the same value cast to a double: an average by group 11.0 against 15.6, since it needs no
engine now (its sum and count alone take 10.9); a listing of 60,000 quotients 215 against 120. The test now demands equal digits
unless a notice says that a column is a float. Logarithms, powers and aggregates of quotients are left so.

### Deciding by all the digits

Conditions, sorting and grouping still used the double. That was recorded as a matter of the 16th digit, and was worse:
`count(DISTINCT price / 100 + qty / 10.0)` gave 2,700 for 2,635, since equal sums have different errors.

| option | result |
| --- | --- |
| Cut keys to 15 digits, as comparisons were | Not built. It mends that count, but not a difference that is all error, nor `qty / 3.0 * 3 < qty` (0 rows for 980). |
| A division by 100 or 1,024 as an exact decimal | Not built. It covers few divisors, and PostgreSQL itself rounds such a quotient when it is large. |
| Refuse at run time where two values are near | Not built. `done / total::numeric >= 1` is near on every finished row. |
| **Work the recipe out inside the engine, in Java** | Chosen. It had been ruled out because shards lacked such functions, but every server opens its engine through one class. A call that only returns its text costs 0.3 µs. |

A comparison or a rounding calls Java only near its boundary. The first version called it for every row once the value held a
difference (534 ms for the second line below); the sum of the terms' sizes now bounds the error. A key has no such shortcut,
because a tie is not known until the rows are sorted. Median ms of five, old and new by turns, on a 100% sample of 500,000
rows, three cores of a busy machine:

| query | before | now |
| --- | --- | --- |
| `WHERE a / b::numeric > 0.5` | 45 | 41 |
| `WHERE a / b::numeric - 1 > 0.5` | 43 | 36 |
| `GROUP BY floor(a / 7.0 * 3)`, a seventh of it on a boundary | 113 | 249 |
| `GROUP BY b / 3.0` | 35 | 481 |
| `ORDER BY a / b::numeric LIMIT 10` | 32 | 464 |
| `avg(a)` by group, sorted by it | 36 | 45 |
| `sum(CASE … ELSE 0 END)` by group, with its trailing zeros | 33 | 39 |

Estimates keep their doubles above the aggregation, so the usual panels call nothing in Java, and a test holds them to that.
Trailing zeros of a sum come from `max` of each row's scale, which is read off the recipe's shape without working it out.
1,100 random queries that compare, group, sort and print quotients then agreed with PostgreSQL.

Kahan's sum was tried for `sum(text::numeric)`, which can show `8226.42000000001`. It changed nothing, since shards write their
own `sum`; that one keeps its notice.

## JSON

JSON was read by templates over DuckDB's functions, which print an object anew, so no object or array could be a value. Of 36
new queries that use JSON, 30 were refused. With functions in Java at hand, the templates became a streaming parser that returns slices
of the text. Three still are, for `jsonb_pretty`, a SQL/JSON path and `pg_input_is_valid`. It costs more, measured as above: grouping by `->> 'ab'`
went from 307 to 432 ms, by a path of two steps from 382 to 481, and a filter with `@>` from 504 to 808 (1,530 while it first
normalized the document). Keeping the templates for scalars would have kept two readers that must agree.

## Time zones

A `timestamptz` is a plain DuckDB timestamp in UTC, and the binder writes the session's zone into the tree. Shards then need no
session state, and UTC needs no zone tables: grouping those rows by hour took 60 ms, and by day in Berlin 1,500 ms.

## What comparing with a real server found

Four kinds of input were used: written queries, a typed random grammar, about 50,000 expressions made by swapping one or two
tokens of the written ones, and the same in `WHERE`.

- **A wrong answer in DuckDB 2.0.0.** When statistics show that a filter on one column is true or NULL, it is replaced by
  `column IS NOT NULL`. So `WHERE CASE WHEN n > 3 THEN 'a' END IN ('a', 'b')` counted 6 rows of 8 where 3 pass. One random query
  on the cluster found it (21 rows for 25), after 8,000 random select lists had not: it shows only in `WHERE`. The planner and
  the sample store were suspected first. `coalesce(x, NULL)` and `x || ''` do not hide the statistics; an identity lambda
  does, at no cost that could be measured (140 ms either way). Turning statistics off also mends it, but for every query.
- `greatest` of intervals puts a month above 42 days, though `max` and `<` do not.
- An aggregate's argument is computed for the rows that its `FILTER` drops, so `sum(a / b) FILTER (WHERE b <> 0)` failed.
- `error()` counts as volatile, so it is not allowed in a window's keys. And it has the type of NULL, so `error(…) || 'x'` is
  folded to NULL and raises nothing.
- `reverse` works on graphemes, `upper('ß')` is `ẞ`, and a shift that drops bits is an error.
- Ours: `AT TIME ZONE '+03'` lies west of Greenwich; `%` of a quotient gave 29 for 0; `coalesce(sum(x), 0)::text` gave `0.00`.
- Found by an independent check, not by these tests: folding `pg_typeof(count(*))` or `count(*) + NULL` to a constant dropped
  the aggregate, and with it the grouping, so the query gave a row for each source row.
- RE2 takes the first match and PostgreSQL the longest, and they differ on an empty match after another. Plain alternatives
  are sorted longest first, and the other cases that are known to differ are refused. Of 2,000 random patterns over three
  letters, 50 differed under the first rules (319 refused) and 1 under the present ones (536 refused).
  The rules are not a proof, so a search now backs them (below).
- `||` counts against DuckDB's memory limit, but `repeat` and lists do not: both ran past a limit of 100 MB. So their sizes are
  checked in the SQL, with limits that allow for 2,048 rows at a time.

## The differences that were only documented

- **Regular expressions.** DuckDB does not expose RE2's longest-match mode, and more rules would only have found more cases.
  `MatchRace` instead explores the pattern's automaton with RE2's ordered threads beside the full set, and refuses if any text
  ends them apart; it does the same for each part that PostgreSQL cuts a match into. It refused a URL pattern that had been
  written as an example of a harmless one, and was right: in `([^/:]+)(?::(\d+))?(?:\?(.*))?` on `a?b:c` the first match stops
  at the colon. The search took 0.4 to 1.4 ms for typical patterns, so accepted ones are remembered. 5,000 random patterns
  then showed one more difference, which is not about length: `(.??c*)?` on empty text captures NULL or empty text.
- **`percentile_disc`.** DuckDB takes row `n - floor(n - f × n)`, which equals PostgreSQL's `ceil(f × n)` from a half upward,
  where the subtraction is exact. Indexing a sorted list took 1,380 ms for 5 million rows against 160 ms, so it is kept for
  odd fractions only. Others ask the one aggregate for `f` and `f + 1e-13` and choose by the count. The planner's path
  over counted values already used PostgreSQL's formula.
- **Float overflow and underflow** are checked in the SQL, unless the operands' types and constants rule them out.
  `sum(x * 10)` over 5 million doubles went from 8 to 20 ms on two threads. So a plain `sum(x)` checks only its total. If that is
  not finite, the query runs again with the test on each row, to tell an overflow from a stored infinity.
- **Text of floats.** Not only ties of reals differed: PostgreSQL also rejects digits that lie exactly halfway to the next
  float, so about 5,400 of 300,000 random doubles differed too, all above 1e15. Now none of those, or of as many reals, do.
- **The filter bug** was worked around for a user's `CASE` only, but functions such as `array_lower` are written as one.
  Every template whose `CASE` or `nullif` can make NULLs is now hidden as it is filled, the planner's too. The SQL that
  engine, sample and tablet write has such expressions only in select lists and aggregates' arguments.
- **Memory.** `replace` also runs outside the limit: 2,048 results of 250 kB passed under a limit of 200 MB. Refusing
  statements with many such calls would refuse harmless ones, so the calls share the limits instead.

## A hundred new dashboard queries

They were written by a model without looking at the test's queries, for a schema of web events and purchases, and compared as
text with PostgreSQL 18. None was wrong, and 13 were refused, nine of them for JSON. Now one is, for a range type. On a 10% sample eleven more are refused, or were: "the top five and the rest" is a sum of totals, and
is now answered. Four of the others aggregate over days or hours, as in the busiest hour. An average of daily counts would be nearly
right where every day is well sampled, but its maximum and spread are inflated by the sampling, and the planner cannot know which case it has.

Queries taken from the sources of Grafana and Superset all ran, but for Superset's `pg_terminate_backend`. Three of the six with which Metabase
reads a schema failed, so it could not have listed a table: `pg_stat_user_tables`, a `regclass` cast of a computed name, and the privilege functions
that take a user.

## 182 more

These were written by a model in the manner of Metabase, Superset, Grafana and dbt, with cohorts, funnels, sessions and JSON, and
on purpose with rare functions too. 87 differed from PostgreSQL: 15 in their values, one in a type (`pg_typeof` gives text), and
71 were refused. Fourteen of the values were the quotients and trailing zeros above, and one the last digit of a
`percentile_cont`, which still differs. 36 are still refused: for ranges, `inet`, bit strings, lookbehind (which Metabase uses to
cut a domain), rarer layouts of `to_char`, infinite dates, and single functions.

- Reading the rewrites showed a wrong answer that no query had: in a zone with summer time, `date_trunc('hour', x)` and
  `x + span` used their operand several times, so one with `random()` in it was drawn several times. `clock_timestamp()`, once
  it advanced, would have been too.
- Superset stops a query with `pg_terminate_backend(pid)` over `pg_stat_activity`. The engine cannot reach sessions, so it
  computes only the `pid`, and the gateway acts as it sends the row.
