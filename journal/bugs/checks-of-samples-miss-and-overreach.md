# The new checks of sample queries missed some forms, and refused some fair ones

**Found by** an independent tester (a model), who compared about 245 queries with the second release.

**Cause.** The checks matched shapes of syntax, and ran where a value was computed, not where it was shown.

| on a 1% sample | what happened | fix |
| --- | --- | --- |
| `count(*) FILTER (WHERE status = 200) < count(*)`, `min(s) = max(s)`, `avg(s) = 200` | "No errors", with 30 unsampled ones. | An estimate has a `Basis`, the conditions that its rows passed. If one has all the rows of another, a tie between them needs a witness, whatever the operator. |
| `coalesce(nullif(n, 0)::text, 'no errors')`, `n::text = '0'`, `ln(1 + n) > 0` | The same. | A word that stands for NULL is a claim. A test of any other function of a total is computed again with one row in it. |
| `ORDER BY avg(…)` in a subquery with the `LIMIT` outside, after a key that ties, or of a correlated subquery; `min … DESC` | Thin groups won. | A limit is moved down to its sort. An estimate has a `Lean`: it rises with its sampled rows, falls, or is extreme by chance. That is followed through arithmetic, and decides which orders are checked. |
| A top 100 by `ln(count(*))` or `-count(*)` | Refused. | The same. |
| `HAVING avg(x) > c` | 47 hosts where the source has none. | Refused if thin groups pass twice as often as others, and are over a quarter of those that pass. |
| `SELECT 'errors' … HAVING count(*) > 0` | No row. | Where no row can be missing by chance, a filter's false is a claim too. |
| `count(DISTINCT)` of few values, by thin groups | 8 booleans. | [It is kept within its table's.](94-biased-estimates-and-narrow-intervals.md) |
| A total of a dimension in a `UNION ALL` beside a sample's | It was sampled. | Tables meet at a set operation as they do at a join. |
| A top ten joined to another sample on `lower(hs.host) = t.host` | No rows of ten. | A listing of another table's rows that match top groups is refused if it finds none, or one for nearly each group. That also covers unique columns outside the key. |
| `avg(ok::int) = 1 … ORDER BY count(*) DESC LIMIT 3`, and the top five of `split_part(url, '/', 3)` | Refused, for groups that were never shown. | `DeferChecks` moves these checks above limits, filters and joins. |
| A sum over thin groups of `round(sum(bytes) / 1024.0, 2)` | Refused. | `Rounding` follows the most that a total can have lost. Only that is doubted, times the groups that a thin one stands for. |

**Two of these fixes refused fair queries,** as another independent tester (a model) found. `FairEstimatesTest` shows both.

- `coalesce(max(l.name), 'Unknown')` and `ORDER BY max(quota)` were doubted where the group's key decides the value. An extreme that is made of the keys, or of a dimension's row that they pick, now needs no witness and has no lean.
- In a `UNION ALL` of two tables' rows, each joined to a dimension, the smaller table was read whole, and the mix was refused. The dimensions of joins are now chosen first, and a set operation adds only those that share no sample with a larger table.
  Such a query is rewritten a few more times, which was not timed.

**Rejected on paper.** Refusing every tie between two estimates. Two days of 140 sampled rows tie once in 40 times, so a quarter of all "up or down" panels of a fortnight would be refused.

**Cost.** Not timed. A condition on an average, and a listing of another table's rows for top groups, repeat the gateway's last step. The listing brings its sampled rows to the gateway, and is also refused where each
group has many rows, of which few are sampled.

**Left.** Ties through arithmetic, and tests of a group's own `max` or `bool_or`, were [mended later](41-sample-says-there-are-no-errors.md).
A sort key such as `avg(…) IS NULL` needs its witness in every group.

**Tests.** `GeneratedPanelsTest` (`norDoesItSaySoByATie`, `aGroupThatIsNotShownNeedsNoWitness`, and lookups by an expression), and new cases of `TopListsTest`, `GroupsOfOneKeyTest` and `DerivedEstimatesTest`.
