# New panels on a shard

## The problem

Each refresh of a dashboard has about one panel that nobody has asked before, so the slowest new panels set the dashboards' p99. They took 1.86 times the CPU of the better
of DuckDB and ClickHouse, against a target of half. Joins, zones, histograms of floats and huge dictionaries were the worst kinds.

## Method

The fragments that gateways sent for the third, fourth and fifth corpus were recorded, and replayed in one process on the stores of both shards: 10 million rows a table, one thread, no kept result,
nothing derived, and the indexes of times in place. The versions had a class loader each, and took turns on one thread, panel by panel. A figure is CPU milliseconds, the best of three to ten turns.
Checksums of the answers agreed. The AMD EPYC machine mostly had other work, so a difference under a tenth on one panel means nothing.

**A wrong start:** the versions first ran side by side in processes of their own. Those differed by a fifth for no reason, and reading ahead was thrown away as a loss before it was found to be a gain.

## What each change gained

Each row compares a version with the one before it.

| change | panel | before | after |
| --- | --- | --: | --: |
| Float arithmetic without branches, checked once for a batch; a bin of floats is a cell, not a hash | `distance_histogram` | 137 | 59 |
| | `toxicity_bins` | 71 | 32 |
| A dear function is tabulated by day, hour or integer; a row's own zone and `to_char` stay in Java | `local_hour_heatmap` | 98 | 12 |
| | `signup_cohorts` | 112 | 68 |
| A join has no passes for NULLs, and joins a block with one key once | `city_scorecard` | 57 | 37 |
| | 13 panels, geometric mean | 35 | 30 |
| A look-up leaves NULL rows out, and translates codes of one byte in one pass | `feedback_mentions` | 34 | 16 |
| | `catalog_age` | 106 | 85 |
| A large dictionary's entries are fetched 128 at a time, and their parts derived once | `toxic_domains` | 2,350 | 827 |
| The text of a computed number is made in place | `latency_heatmap` | 112 | 11 |
| No table for a few rows of a huge dictionary | `apdex` | 27 | 16 |
| Scattered rows' symbol codes are searched four at a time | `mentions` | 198 | 166 |
| Unique derived texts are coded in batches, and a pool follows its growing dictionary | `hottest_uncached_paths`, 28 days | 945 | 457 |
| A table's words lie in its states: 4 bytes an entry, not 9 | 5 panels, geometric mean | 222 | 219 |
| A thin selection is read by one list of rows; a join skips its test when all rows match | 15 panels, geometric mean | 32 | 30 |
| A column is read 24 kB ahead | 7 plain scans, geometric mean | 21 | 18 |
| | 15 panels, geometric mean | 35 | 34 |

"Before" leaves out the worker's CPU, which `local_hour_heatmap` and `latency_heatmap` no longer need. Not timed by themselves: sharing an argument among aggregates, the powers of bounds,
unchecked sums with NULLs, the narrower sort of an index of times, and a page's lengths of one byte.

The corpora show only the kinds that they have. So 80 more expressions were timed on 250,000 rows, and the dearest of the common ones got kernels:

| ns a row | before | after |
| --- | --: | --: |
| `sum(x::numeric)` of a double | 304 | 20 |
| `max(ended - started)` | 80 | 21 |
| `started + n * interval '1 second'` | 76 | 13 |
| `min` and `max` of two coded texts | 72 | 35 |

All together, and with a new way of counting distinct values, 122 panels went from a geometric mean of 19.9 to 17.5, and from a sum of 6,947 to 5,272. **The cliffs went, and the ordinary panel hardly moved.**
The replay keeps the old plans, so it leaves out that a comparison of `least(a / b, 1)` from a subquery no longer takes exact digits in every row (`completion_by_genre`).

## Against the peers

DuckDB and ClickHouse ran the third corpus's 10 million rows on four quiet cores, with the replay's statements. On the 31 panels where one of them gave the same answer, the replay took 0.35 of the better one's CPU
(geometric mean; one run, before the last two changes of the first table). That is the shards alone, in a warm JVM. Over 1.5 were `completion_by_genre`, with its old plan, at 5.3, and `top_titles_by_country` at 1.6.

A restarted cluster of a8381b37 then took the stage `costs` once, on six quiet cores. The version before these changes was not run beside it, and the 1.86 is of another run.

| ask | panels | shards and gateway | shards alone | over 1.5 |
| --- | --: | --: | --: | --: |
| first | 31 | 1.07 | 0.58 | 12 |
| with other filters | 30 | 0.68 | 0.43 | 9 |

**The target of half is missed.** Nine of those 12 are panels that a peer answers in under 13 ms. A first ask of such a panel takes 10 to 21 ms on the shards, where the replay has 2 to 12, and 4 to 22 ms on the gateway.
That fixed cost was not traced further than the profile under "What failed". The others are `top_titles_by_country` (3.4) and `mentions` (2.4), both mostly on the gateway, and `moderation_delay` (2.2), which scans three times.
`completion_by_genre` has come to 1.5.

## The distance from the roofline

One core copies and checks a mapped kilobyte in 60 to 75 ns, of which 25 are the checksum. The other limits are estimates. Plain scans are of 5 million rows.

| kind, ns a row | now | with AVX2 † | with 128 bits † | limit | what is left |
| --- | --: | --: | --: | --: | --- |
| totals under three conditions | 1.6 | 2.2 | 2.4 | 0.5 | copying, 39% |
| totals | 1.9 | 3.2 | 4.9 | 0.4 | copying and widening, 36% |
| a count by two codes | 2.3 | 3.2 | 4.5 | 0.5 | counts 26%, widening 18%, cells 16% |
| two sums and their counts of zeros by a code | 5.2 | 6.9 | 10 | 1 | sums, copying and zeros, a fifth each |
| a series by hour and code | 6.6 | 9.8 | 14 | 1.2 | flat |
| an average of doubles and a minimum by a code | 7.2 | 9.9 | 15 | 1.5 | compensated sums 18%, extremes 13% |
| a join to 25,000 rows, and a sum of doubles by month | 11 | | | 3 | a quarter finds matches and copies the side's column |
| a search of a seventh of the rows, for each of those | 100 | | | 25 | a quarter copies the other rows' codes |
| a JSON path on symbol codes | 80 | | | 15 | walking 19%, finding the part 17% |
| a function of nearly unique coded text | 700 to 1,000 | | | 150 | misses of the cache: the code, the table, the entry's place and its bytes |

† Before reading ahead.

So only scans without sums by group reach the target of 3 ns. A batch still makes about ten passes over 64-bit values, and none is over a quarter of the time.

## What failed

- **Touching the next page** of a column, or the chunks of scattered rows, ahead of their use. Java has no prefetch, and a plain load gained nothing.
- **Keeping what was read ahead.** A sound copy then hid damage to its file from the next read, which a test demands to find. A chunk is dropped once it has been read.
- **Reading ahead for short reads.** A search of scattered rows lost up to a fifth.
- **Huge pages** for the heap and for dictionaries: within the noise, in two rounds of four panels.
- **Indexing a side faster**, with batches of strings and no hash table for dense keys: 46 before, 48 after. A changed side is still indexed anew.
- **A short way for rows that equal their group's extreme**, as in `bool_or`: 6%, and taken out again.
- **That cold code and first checks explain a first ask.** On a restarted cluster, the interpreter and C1 had about a tenth of the scan threads' samples. In the replay, stores that had just been opened cost 13% more, in one run.

## A second pass, on the fourth corpus

The same kind of replay ran 79 asks of `fourth-corpus` on 5 million rows, in a process for each version, side by side on crowded cores. Figures are the scan threads' CPU milliseconds, the best of ten turns, so only large ratios count. Checksums of the answers agreed.

Its key is a city and a rising number, so each city has a block that straddles any window. The first panel on a column sorted all those blocks into indexes, for two thirds of its CPU. Where times follow the keys, the bounds of each 256 rows now do instead.

| change | panel | before | after |
| --- | --- | --: | --: |
| Bounds of stretches in place of an index: 4 kB a block, not 137 | `marketplace_health` | 33 | 14 |
| | `late_pickups_of_tag` | 32 | 19 |
| | `payment_declines` | 37 | 21 |
| A few thousand values no longer earn a dense run of 30 MB | `active_riders`, a short window | 89 | 67 |
| Those two, no second writing of NULLs, and a small batch for one string | all 79: geometric mean | 1 | 0.99 |
| | their allocation, MB | 1,065 | 894 |

Not timed: windows on dates build no index, which was half of `signup_cohorts`, and the check after a start keeps the checksums that it used to throw away, which a cold server on twenty machines computed again for 4% of its CPU.

**The ordinary panel did not move, again.** No method has over 7% of the profile. Copying and checking columns is 16%, and reading them in all a quarter to a half of most panels, at 1 to 2 ns a value. Fewer bytes would need a new format.
After the rehearsal, a first ask costs 2.1 times a warm one (geometric mean). A quarter of its samples are in code that is interpreted or profiled, spread over hundreds of methods, so a longer rehearsal has no obvious aim.

`bench/panel-costs.py` then ran once on a restarted cluster of c578c8e0 with that table, on crowded cores. A first ask took **0.40** of the better peer's CPU on the 15 panels whose answers agreed, with only `surge_by_city` over 1.5, at 1.9.
**That does not show the target to be met.** It is another corpus, the code before these changes was not run, and the peers' copy was a few minutes of churn old, which dropped short windows, our worst kind. The third corpus was not run again.
The script had also taken a server's idle CPU from three seconds in which it still checked its blocks, and so once charged the shards nothing. It now takes the idlest of eight.

A warm server of 5 million rows allocated 99 MB a second before these changes: dense runs 14%, bitmaps of rows about 15%, the boxed rows of a join's side 10%, and batches for one string 5%. With the other changes of those hours (c578c8e0) it allocated 76, in 15 s of other analysts. The bitmaps are left. Each pass over a block makes one of 8 kB, and sinks may keep it.

## The grocery chain

The replay ran `bench/grocery-sales` on one shard of 10 million rows, with one thread. Three things in its profile were mended together:

- Counting a value in a dense run took three calls. It is one loop now, and pairs that come out of runs are no longer hashed again.
- A join's short range of keys has a table of its row numbers, and a side's narrow codes are copied without being widened.
- A column that two aggregates use is copied and checked once.

a5791afc and the same with these changes took turns, three processes each, on crowded cores. A figure is the range of the processes' best of three scans, in CPU nanoseconds for each row of the window. Limits are estimates, at 70 ns a kilobyte read and half a nanosecond a step.

| kind | panel | before | after | limit | what is left |
| --- | --- | --: | --: | --: | --- |
| three sums by a dimension of 50,000 rows | `margin_tree` | 26 to 31 | 18 to 23 | 5 | flat |
| two joins, by month | `region_by_department` | 29 to 33 | 22 to 24 | 6 | flat |
| a distinct count by a dimension | `department_reach` | 56 to 61 | 35 to 43 | 8 | misses of the cache in 6 MB of counts |
| one distinct count, of a quarter of the rows | `card_kpis` | 9 to 13 | 8 to 9 | 2 | not profiled |
| a distinct count by week | `active_members` | 23 to 29 | **24 to 31** | 6 | not profiled |
| sums and squares of 50,000 groups | `pareto_of_articles` | 15 | 14 to 20 | 4 | not profiled |
| the first round of a median by a `CASE`, of a quarter of the rows | `tenure_tiers` | 12 to 14 | 12 to 13 | 3 | copying and checking 23%, widening 10%; and a second round follows |
| a top list of 800,000 groups, with a maximum | `top_members` | 59, in one run of an earlier commit | not run | 12 | runners-up 27%, the collector 15% |

**Every kind is four to five times its limit.** Joins gained about a quarter, and the others little or nothing.

**Against the peers.** The table was too slow to export: `COPY` sent nothing for four minutes on crowded cores, while the gateway spooled its rows. So DuckDB and ClickHouse got 20 million rows from the same `generate.sql` with another hash.
Their answers could only be compared by the number of rows, within a tenth. The rest is `bench/panel-costs.py`, once for each version, on a restarted cluster that had been warmed on its smaller samples. All of it ran on crowded cores.

| ask | panels | a5791afc | with these changes and [the planner's](unseen-panels.md#what-was-mended) | over 1.5: before; after |
| --- | --: | --: | --: | --- |
| first | 34 | 0.98 | **0.94** | 14; 12 |
| with other filters | 37 | 0.63 | 0.56 | 12; 12 |

**The target of half is missed, and the change is within the noise.** The first row leaves out `what_the_best_members_buy`, which ran out of 15 s before, and is now at 4.7. In the second, a third of the panels have no filter to change, and some reuse their result.

| over 1.5 at the first ask | why |
| --- | --- |
| six panels of short windows, which DuckDB answers in 8 to 38 ms: 2.2 to 10 | 17 to 60 ms on the shards and 17 to 40 on the gateway, where a warm replay has 2 to 10 for all but one. That fixed cost is still not traced. |
| `latest_overrides` 7.2, `top_brands_over_time` 2.6, `price_boxes` 2.3, `top_three_in_category` 2.1, `best_sellers` 1.9 | The gateway reads the 50,000 products again for each new side. |
| `top_members` 4.5 | Four threads each build most of 800,000 groups. |

## Not done

- Sums of floats and extremes have loops of their own. Exact sums of quotients are still computed anew under each filter.
- `round(x::numeric, -2)` of a double takes 380 ns a row, and `width_bucket` of a quotient as much. A uuid or a time as text, `md5` and a text cast to an interval go to DuckDB for each row.
- A percentile scans two or three times, and a top list with a distinct count up to five.
