# Small wrong answers of SQL

**Found by** independent testers (models).

| how it showed | cause and fix |
| --- | --- |
| `array_agg` over a lateral `unnest` reversed each array, and `LIMIT 1` of one took another element than the first. | DuckDB makes a hash join of it. `KeepElementOrder` numbers the elements, and sorts by that for whatever takes rows as they come. |
| `interval '01:30.5'` was 90 minutes. | The fraction was read as a part of its own. Two fields with a fraction are now minutes and seconds. |
| `'30'::interval day` was 30 seconds. | The unit was taken for a column's name. A cast now reads it as a typed literal does. |
| `MET` had a summer, and `MSK` no history. | `MET` is an offset in a value, `MSK` follows Moscow's standard time, and `SGT` Singapore's. |
| A timestamp as a key of JSON was not in ISO 8601. | Keys now have the text that values have. |
| An instant before Christ had its offset after `BC`. | The offset is put before it, in text and in JSON. |
| `ARRAY['1.0'::jsonb]` differed from `ARRAY['1'::jsonb]`. | Mended with [the padding of `char(n)`](05-padding-of-char.md). |
| `var_pop` of one infinity was 0, and of several an error. | Any variance with an infinity or a NaN is NaN. |
| A view of `to_jsonb(t)` kept a column's old name. | A whole row has the columns that its table has now. |
| `SET DEFAULT 1, … DROP DEFAULT` in one statement left none. | PostgreSQL drops first, so the drop is left out. |
| `CREATE OR REPLACE VIEW` could change a column's scale. | It is refused with `42P16` where both texts cast the column, to different modifiers. |

**Cost.** A listing of a lateral set that runs at the gateway is sorted before its first row is sent (not measured).

**Mended later.** PostgreSQL 18 reads an abbreviation by the session's zone if that zone has used it, so `'… CST'` in `Asia/Shanghai` was stored 14 hours late. Each abbreviation was read
in each of PostgreSQL's zones, and `TimeZones` now lists those that have another meaning in all years. A default keeps the meaning that its literal had (`CornersOfSqlTest`).

**Left.** A view keeps no modifiers, so other changes of one are still accepted; its answers are those of its new text. The other abbreviations are in [their own file](abbreviations-of-the-sessions-zone.md).

**Tests.** `SameAsPostgresTest.theRowsOfASetKeepTheirOrder`, the lines of `queries.sql` for these values, and `views.sql` and `defaults.sql` in `SchemaTest`.
