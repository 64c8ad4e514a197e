# Five more small differences from PostgreSQL

**Found by** independent testers (models).

| how it showed | cause | fix |
| --- | --- | --- |
| An array of `regclass` was shown as numbers. | Only single values were looked up. | Its elements are. That takes a subquery, so `array_agg(oid::regclass)::text` is refused, with a hint. |
| `('2024-01-02', interval '1 day') OVERLAPS …` failed. | The start was typed by `+`, as an interval. | It takes the type of the other moments. |
| A subquery in `GROUP BY` gave `42803` when it was repeated in a window or in `HAVING`. | Each copy has its own variables, so they were not equal. | Keys are matched as they were written. The first fix also merged two equal results that `GROUP BY 1, 2` names, which PostgreSQL keeps apart. |
| `16777216::real::numeric(6, 1)` did not overflow. | DuckDB skips its check for some texts with an exponent. | The magnitude is checked first. |
| In `day IN ($1, instant)`, the parameter was an instant. | The whole list got one type. | Columns are compared one by one. |

**Test.** `SameAsPostgresTest` (the ends of `queries.sql` and `errors.sql`).
