# Joins beside the rows, and keeping dimensions

## The problem

An aggregate above a join or `IN (subquery)` brought every sampled row to the gateway. On two shards of 20 million rows, each of
the corpus's 15 such panels took over 4 s. A table without a sample was read whole for each query, and could not pass 100,000 rows.

## The design

The other input of the join, the *side*, is planned as a query of its own, run first at the same watermark, and sent with the
fragment. The plan is made once, with named holes for the sides. If a side proves too large, or fails on a value that the query may
never need, the query is planned again without sides.

- **Shards know two joins**, inner and left, on equal keys. `IN` and `EXISTS` are joins to distinct keys. `NOT IN` adds a side of
  one row that says whether the list is empty or has a NULL. A scalar subquery is a join with no keys.
- **A join often dissolves** once its rows are known. Up to 100 keys with the same other values become an `IN` filter and constants.
  An integer that is compared with an exact average is then compared with its floor, and needs no exact quotient for each row.
- **Probes still see each variant.** The checks on groups run the query on halves of the sample, and each half has its own top list
  or averages. The side has the rows of all the variants, with a mask of those that lack each. The mask is one more key of the
  groups, as the hash part is. So there is still one scan, but a row can have seven matches.
- **A side is named by its content.** Up to 8 kB travel in the request. For more, a shard says that it lacks the name, and is sent the rows.
- **A dimension is checked, not trusted for a time.** A tablet already knew when its rows last changed, and now tells. For a sample,
  the gateway asks for the count, the maximum and the sum of the commit timestamps, which needed nothing new on shards. A write that
  stays raises the maximum, and deletes alone lower the count.
- **Several tables of the source are of one moment.** An entry is looked up before its tablets are asked, and is stored only if their
  answers before and after the read are equal. A query's sides from the source are reused all together or not at all.

## Figures

The corpus at 1 million rows a table and 2,500 domains, on a 100% sample in three shards. CPU in ms for a repeated panel with no
writes, at `9dc7791` with the comparison above. The machine's load average was about 60, and the gateway had answered at most a few hundred
queries, so its Java was not yet compiled: a plain sum took it 13 ms. "Rows" is the plan without sides, forced by a tiny
`gateway.join_memory`, so it includes the side that was given up. It was timed once, and "sides" is the mean of ten.

| panel | gateway, rows | gateway, sides | shards, rows | shards, sides | shards, sides joined by DuckDB (`8fbd50b`) |
| --- | --- | --- | --- | --- | --- |
| `blocked_domain_fetches` | 98 | 23 | 42 | 25 | 457 |
| `rendered_share_by_tier` | 1,477 | 21 | 311 | 19 | 1,091 |
| `country_filled_map` | 2,420 | 24 | 431 | 20 | 1,759 |
| `category_coverage` | 3,205 | 100 | 544 | 29 | 3,656 |
| `top_hosts_by_state` | 2,349 | 31 | 431 | 140 | no join is left |
| `above_language_average` | 1,842 | 36 | 433 | 28 | 1,064 |
| `topics_on_news_sites` | 3,213 | 24 | 497 | 15 | 1,163 |

The last column shows what the broadcast gains by itself: it moves the work from one gateway to the shards, and does not lessen it.
The rest comes from joining [beside the blocks](derived-columns.md) and from the shards' reuse of results. What keeping dimensions gains by itself
was measured only at 2.9 million rows, joined to a 10% sample: 16.8 s of the gateway's CPU for the first query, and 0.3 to 0.4 s after.
Shards with 2 GB of heap joined that side in DuckDB, loading it each time, for 45 s of CPU and 9 s of waiting. A side that large needs a
heap of 24 times its size in memory to be joined natively, which was not tried.

## Options that were not built

| option | why not |
| --- | --- |
| Aggregate by the join key, and join the groups at the gateway | Each shard sends a group for each key and each query, where a kept side costs nothing after the first. It cannot compare a row with its group's average. It would be the better fallback for a huge side, and for outer joins that keep the dimension's rows. |
| Plan again after each side is known | It could prune key ranges by a side, but would plan several times for each query. |
| A read for each variant of a side | Up to eight scans in place of one. |
| Keep a dimension for a second | A stale answer. |
| Send only what changed in a dimension | It would help a large dimension that is written all the time, which today is read again after each write. |

## Wrong guesses

- That keeping the sides of shards was enough. The cap on a distinct count read the dimension again in the final query, once for each
  group. It is now one aggregate over the dimension alone, and any such part of a final query is kept too.
- That a dimension need be whole only where the estimator refuses a sample. `bytes > (SELECT max(id) FROM dimension)` was not refused,
  and used the sample's maximum. The comparison with PostgreSQL found it.
