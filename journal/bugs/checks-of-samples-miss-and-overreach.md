# The new checks of sample queries miss some forms, and refuse some fair ones

**Found by** an independent tester (a model), who compared about 245 queries with the second release. All are open, with no fix tried and no test.

| query on a 1% sample | what happens | lead |
| --- | --- | --- |
| `CASE WHEN count(*) FILTER (WHERE status = 200) < count(*) THEN 'errors' ELSE 'no errors' END`, and forms with `>=` or `coalesce(nullif(n, 0)::text, …)` | Says "no errors" with 30 unsampled ones. | `Witnesses` takes only `=` and `<>` between totals. |
| `WITH t AS (SELECT host, avg(bytes) FROM docs GROUP BY 1 ORDER BY 2 DESC) SELECT * FROM t LIMIT 5`, and ranking by `min … DESC` or a distinct count | Thin groups win. | `CheckLimits` |
| A top ten that is joined to another sample on `lower(hs.host) = t.host` | No rows of ten. | Probably `Lookups`, which needs the bare key. |
| `count(DISTINCT)` of a boolean, by thin groups | 8. | It is not limited by the type, or by the count over all groups. |
| The top five of `split_part(url, '/', 3)`, where `url` is the key and hosts have a long tail | Newly refused. | `LoneKeys` counts groups below `HAVING` and `LIMIT`. |
| `SELECT host, avg(ok::int) = 1 … ORDER BY count(*) DESC LIMIT 3` | Newly refused. | `Witnesses.require` runs for every group, below the `LIMIT`. |
| A sum over thin groups of `round(sum(bytes) / 1024.0, 2)` | Newly refused. | `GroupAggregates` ignores the size of the step. |
| A top 100 by `ln(count(*))` or `-count(*)` | Newly refused. | `Meaning.favoursThinGroups` |
