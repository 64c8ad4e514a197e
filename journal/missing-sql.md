# Percentile tables, patterns and other missing SQL

Of 105 public queries on crawl data, 16 used SQL that Minitable lacked. Thirteen of those took a percentile's fraction from a column, and the rest were about text.

## Fractions from a column

`FROM docs, unnest(ARRAY[10, 50, 90]) p GROUP BY p` repeats every row for each fraction. The binder takes a constant list out of the aggregation, asks for one percentile for each entry, and joins the list to the groups.
From there on it is an ordinary query, with summaries on the shards and bounds. Any other fraction is taken from a sorted list at the gateway, without bounds.

Two first attempts failed:

- Choosing the column by `label = constant` gave a wrong answer for the label `1 / 3.0`, whose digits in the query are not those computed while binding. It now tests against the middle between two labels.
- The usual list ends with 100. That percentile has an open interval, so `auto` refused the whole table. It is now a `max`, and has that notice.

## Regular expressions

RE2 has no lookaround, and takes the first match where PostgreSQL takes the longest. Patterns for which that could differ were refused, and `https?://(.*?)/` was one.

| option | verdict |
| --- | --- |
| Prove more patterns safe for RE2 | Gives no lookaround, and each rule covers one more shape. |
| `java.util.regex` | Has RE2's choice of match, and can take exponential time in a worker that cannot cancel one row. |
| **Sets of places** | Chosen. Each part maps a bitmap of starts to one of ends, forwards or backwards. A lookaround is a bitmap that is computed once. A match is cut among its parts by intersecting the two directions, and taking the end that the part prefers. |

RE2 still takes what it can, since it is faster. On 1,500 random patterns with lazy counts, lookaround and back references, 30 texts each, every match and group was PostgreSQL 18's. `SameAsPostgresTest` has a smaller run of that.

## Smaller choices

- An `inet` is held as a text that sorts as the value does, so no engine learnt a new type. It cannot be a column's type.
- A user's function is kept among the views, and so is owned, depended on, backed up and recovered with no code of its own. Its calls are replaced by its expression, so scans and estimates see through it.
- DuckDB's errors are given fixed messages, with only the type and the offending value carried over. Its own words for a refused query go to the log. Errors about files keep them, for the operator.
