# Panels with very many groups or values

## The problem

At full size seven kinds of panel, 6% of those on the largest sample, were the whole tail of the dashboards. Each brought hundreds of thousands
of groups or values to one thread of a gateway, or past three million values to its DuckDB.

## What each change gained

Each panel was repeated on a 100% sample at rest: two shards of 4 million rows (2 million for the second corpus), with all the nodes on one quiet
machine of 8 cores. A figure is the worse of two windows, each the median of three asks; where it is a range, two runs were made. Only the first
step was alternated with its parent. The shards' executor changed between the columns too, so trust the gateway's CPU more than the time.
An idle gateway's CPU is not subtracted, and its JVM was young, so figures under about 20 ms mean little.

| ms: time; gateway CPU | before | merge in parts | and rounds, layers, value sets in parts | and a cursor over value sets, reads together |
| --- | --- | --- | --- | --- |
| `repeat_buyers`, groups of groups | 3,800-4,100; 6,200-6,400 | 250-280; 970-1,030 | 216; 1,016 | 235-285; 960-1,180 |
| `slowest_big_hosts`, top by an average | 640-690; 900-1,000 | 560; 780-800 | 74; 26 | 71-76; 19-20 |
| `shared_cards`, top by a distinct count | 830-950; 1,110-1,290 | 740-960; 1,060-1,350 | 166; 78 | 92-120; 53-65 |
| `biggest_movers`, a join of groups | 90-93; 71-108 | 73-76; 74-81 | 62; 111 | 48-58; 70-74 |
| `weekly_customers`, distinct counts | | | 93; 358 | 80-90; 113-119 |
| `category_coverage`, likewise | | | 105; 195 | 66-80; 78-84 |
| `customer_leaderboard` | | | 58; 90 | 12; 8 |

The first row's gain has two causes that were not timed apart: the merge, and that a whole sample now stops probing where a smaller one would be
refused. The last row's is not explained by its column's changes, and may be the shards'.

## Merging in parts

| option | why not, or why |
| --- | --- |
| Shards exchange groups by hash, and each finishes some | It moves as much, onto the servers with the least CPU to spare. It is the only option that scales past one gateway's cores. Not built. |
| Columns of primitives, with kernels for sums and extremes | By estimate 40% cheaper, for a second set of operators. Not built. |
| **Cut the encoded rows by key, and run the same operators on each part** | One pass finds the offsets. A part's groups fit the cache and die young, and filters, joins and top lists run on it at once. |

Memory used to be reserved for every value as if it were decoded. Now the bytes are, and then what an operator really holds.

**A wrong guess:** that this would mend `slowest_big_hosts`. It hardly moved. The likely cause, found by reading, is that the evaluator gave up on
any `round` of an exact half, which among so many averages is certain. That was mended along with the rounds.

With no limit on values, a full sort of a million rows would have stayed on one thread, so sorts above 150,000 rows go to DuckDB. That number is a guess.

## Rounds for a quotient

An earlier entry said that an average has no bound, since the shard with the best average may have only one of the group's rows. But
"the average reaches c" is `sum - c × count >= 0`, which adds up over shards, so some shard must see it too. Alone that lets through every
group of one slow row. A `HAVING count(*) >= m` adds up as well, and so does any weighted sum of the two. The weight is half the bar, which was
not tuned. With more shards than `m` the floor no longer helps, and the search may give up.

A distinct count is bounded by the group's rows. That prunes well where most values are distinct, and not at all where they are few. Its trial costs a scan.

`coalesce(sum(x), 0)`, which Looker always writes, had hidden plain sums from the rounds, and so had a `HAVING` under the sort. One small analysis,
`Trend`, now sees through scaling and rounding, and says how far they can move a value. Shards first name 200 leaders, not 1,000, as handling
them was 9% of a gateway's profile on a small sample.

## Sides that differ by variant

A probed join to a sample's own averages had up to seven rows for each key, one for each half. Putting the variants in columns would have
multiplied the aggregates. Each variant is now a read with a unique side, over its own half, and four of the six halves are read only if the first
two disagree. It was not timed by itself. Such a side still changes with each watermark, so shards cannot reuse their groups.

## Functions that only DuckDB has

Twins in Java for `to_char` and `generate_series` would have covered two functions, and could drift. The gateway instead remembers DuckDB's value for
each function and arguments, and runs again after fetching those that it lacked. `discoveries_seven_day_average` fell from 41 ms of CPU to 10.

## From a third set of unseen panels

An aggregate above a `UNION ALL` fetched every row, and is now split for each branch. `least` of a quotient had no error bound, so each comparison
worked its recipe out. Neither was timed. A distinct count for each of very many groups, aggregated again, is still dear: it is merged for all seven
subsets, before any probe has asked for them. The first groups of each partition have no rounds.

## Not done

- **A repeated panel at 1 ms.** The profile of 300 panels a second on a 1% sample is flat: binding 9% (a JDBC statement is bound twice),
  estimates 13%, planning 10%, the final step 20%. A plan kept across literals could save about a third, and needs a guard wherever a literal decides something.
  Without its compilers the gateway took about 2.5 ms a panel before all this, and 2.7 ms after, in one run each with the JVM still compiling. So nothing was gained.
- **The first minute.** A new gateway took about 8 ms a panel, and its compilers were busy for over a minute. At 300 panels a second from the start, on
  cores shared with the whole cluster, a backlog of 18 s built up. Nothing warms it.
- **Sharing identical panels in flight.** A read may not get an older watermark than one that has returned, so it could only join a panel that
  is still waiting. Most panels have their own window, and by estimate the heaviest windowless one comes 1.5 times a second among 3,000 analysts.
- **Fewer bytes for distinct counts.** Shards send 17 bytes for each text in each group, every time. Sending what changed needs state on both sides.
