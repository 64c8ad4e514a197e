# Some names, layouts and sets were read otherwise than in PostgreSQL

**Found by** an independent tester (a model). Review, and 1,178 generated layouts and times beside PostgreSQL, found the others of each kind.

| how it showed | cause | fix |
| --- | --- | --- |
| `to_timestamp(x, 'yyyy-MM-dd HH:mm:ss')` took the minutes for the month. `DDD` beside `MM`, and `MS` beside `US`, differed too. | DuckDB keeps a field's last value. | Such a time is written in its layout again, and gives `22007` unless that is its text. Refusing the layout had broken views of 0.4. |
| Day 366 of 2023 was 1 January 2024. | DuckDB carries it over. | `22008`. |
| The text `2024-02-29 24:00:00` was cast to 1 March. | A date was read through a timestamp. | DuckDB reads only ordinary times, and the reader of literals the rest. |
| `regexp_matches(s, NULL)` and `jsonb_each(NULL)` gave a row. | A strict call with a NULL was folded to NULL. | Sets are not folded. |
| `json_agg(x) FROM unnest(…) x (a)` gave objects. With `WITH ORDINALITY`, `to_json(e)` lacked the number, and `e` hid an outer column. | The alias was a row, or else a hidden column. | It is the value if the function has one column, and any column of that name comes first. |
| `other.public.t.k` was accepted, and `public.t.k` could mean an inner alias `t`. | Only the last two parts were read. | The parser checks the rest, and a schema prefers a table that has no alias. |
| `nullif(day, now())` gave an instant. | It had the type of the comparison. | It has its first argument's. |
| Under `WITH RECURSIVE`, the name of a later entry meant a stored table. | Entries saw only earlier ones. | They see all. Mutual recursion is refused. |
| `(… LIMIT 1) ORDER BY k` cut before it sorted. | Parentheses made a subquery. | The clauses are merged. |
| A binary `infinity` was an interval of 178 million years. | It was not looked for. | It is refused, as its text is. |

A stored view that these rules would reject is bound again by those of 0.4 (`Relations.expand`). Any other view gives the mended answer.

**Left.** Beside a repeated field, a wrong name of a day or a short fraction before other fields is refused needlessly. An offset of 16 hours, `AM` without an hour, and a computed interval that repeats a unit are accepted, where PostgreSQL rejects them.

**Tests.** `SameAsPostgresTest` (the ends of `queries.sql` and `refused.sql`), `SearchPathTest.aNameInAnotherDatabaseIsRefused` and `ValuesTest`.
