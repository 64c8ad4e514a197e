# Windows, lookups and calendars as joins

## The problem

Some kinds of panel fetched every sampled row, or a group for each value and day. The corpora no longer show them: on 250,000 to 2 million rows and crowded cores, all but four of their 343 panels took at most 401 ms when new.
Three of the four join a million drivers ([sides](sides-without-objects.md)). The fourth took under 100 ms with two other sets of filters, and its first 1.7 s were not traced.
So about 60 queries were written to look for cliffs, and their plans were read for `Rows` under an aggregate. `bench/slow-kinds` has one panel for each kind that was then mended.

## The rules

| rule | covers |
| --- | --- |
| What a row learns from other rows depends on it only through a few keys. Compute it on the groups by those keys, and join them back (`JoinOwnGroups`). | Aggregates over partitions, `percent_rank`, `cume_dist`, running totals, `ntile`, correlated aggregates, and lookups of a first row |
| What cannot be merged comes from the inner join, and the small table looks it up (`AggregateMatches`). | Distinct counts, percentiles and co-moments under a calendar's left join, or in its subqueries |
| A range join is one on equal keys, once the windows are joined to the steps that the rows have (`JoinBySteps`). | Rolling distinct counts and percentiles |
| Variants that agree on a side share a read in which no key tells them apart (`Layers`). | Distinct counts beside a top few with "other"; a sample joined to thousands of its own groups |
| Three small ones | A union's branches keep their joins; a join to itself on the key is dropped; `x >= n` needs only `floor(x)` |

The first rule makes an ordinary join, so the planner's existing choice decides whether shards or the gateway make it. The hard part was the checks, which sit between the window and the aggregate.
Their totals are sums, so a check of rows is the same check of groups, each weighted by its rows.

| option | why not |
| --- | --- |
| Windows on the shards | A partition spans them all. |
| Group by every column that is used, and weigh the groups | `x > avg(x) OVER (…)` would make `x` a key. It is used only for `ntile`. |
| Decorrelate a subquery into a left join to its groups | Rows without a match need the aggregates of no rows. Running the subquery itself for each group has no such case. |
| Slide the windows over each day's counted values | It is the right way, since each pair would be counted once and not 7 or 28 times. It needs a new merge of pairs, which was being rewritten for owners and differences. |

## Measured

01dbe544 against 2912ed33 on an otherwise idle virtual machine with 32 AMD EPYC cores. 5 million sampled rows lay on two shards with **one scan thread each,** which is a real shard's 2.5 million rows a core. Gateways had no such cut, so
what fetched rows would be 80 times as dear on twenty real shards. Code was warmed on a smaller sample, and 0.3% of the rows were updated before each repeat, whose window had moved by a minute.
The old code ran once, with a limit of 6 s, and was repeated only under 3 s. The new code ran three times with two repeats each, and ranges cover them all. Times are milliseconds at the client.

The floor is an estimate: 15 ms for each scan that the plan needs, and 10 ns for each counted value. A repeat's floor is a few milliseconds.

| panel | before: new; repeat | new | repeat | floor of a new one |
| --- | --- | --- | --- | --- |
| `window_mean` | 5,015 | 330 to 363 | 196 to 270 | 45 |
| `window_z_score` | 5,079 | 335 to 403 | 207 to 258 | 45 |
| `window_share` | 1,943; 1,916 | 63 to 72 | 51 to 67 | 30 |
| `deciles` | 1,791; 1,359 | 83 to 129 | 42 to 91 | 15 |
| `slowest_tenth` | 3,465 | 235 to 361 | 52 to 101 | 15 |
| `stalls_cumulative` | 1,637; 1,136 | 29 to 47 | 11 to 30 | 15 |
| `correlated_mean` | over 6,000 | 454 to 504 | 154 to 418 | 60 |
| `latest_release_by_day` | over 6,000 | 333 to 353 | 144 to 267 | 15 |
| `over_title_mean` | 1,894; 1,647 | 620 to 695 | 376 to 456 | 45 |
| `in_popular_titles` | 480; 239 | 298 to 353 | 53 to 146 | 30 |
| `top_networks_and_other` | over 6,000 | **2,482 to 2,887** | 205 to 333 | 55 |
| `rolling_week` | over 6,000 | **1,902 to 2,326** | 52 to 70 | 90 |
| `rolling_four_weeks` | over 6,000 | **4,299 to 5,132** | not asked | 280 |
| `days_without_gaps` | over 6,000 | **over 6,000** | not asked | 80 |
| `median_of_each_market` | 636; 661 | 236 to 252 | 26 to 59 | 45 |
| `histogram_without_gaps` | 129; 42 | 55 to 61 | 12 to 33 | 15 |
| `regions_and_total` | 4,474 | 64 to 85 | 19 to 37 | 30 |
| `joined_to_itself` | over 6,000 | 30 to 43 | 10 to 28 | 15 |

14 of 18 meet the target of 1 s when new, and 8 meet 100 ms in every repeat. Each row shows mostly its own rule, but changes to hedging and differences lie between the two commits too. Nothing ran at full size.

**Answers.** Where both versions answered, their first answers had equal 12-bit digests. PostgreSQL confirmed all 18 panels on a 100% sample of 6,000 changing rows, and 17 on 100,000, where it ran out of time on `correlated_mean`.
400 random mixes gave the answers of the query as written, and the estimates and refusals of the plain plan. The corpora's 300 panels that ran on both versions gave the same rows, but for the last digit of two floats.

## What went wrong

- **A wrong answer, which an old test caught before it landed.** `sum(1 ORDER BY bytes)` was taken to ignore a padded row, since its order is NULL there. Only a percentile has its operand in its order.
- Computing an expression once for each group raised a refusal in another variant than the query would have. A random query found it. An error makes a side be given up, but a refusal does not, so such expressions stay where they are.
- A top list that only shows `count(*) OVER ()` became a join to that total, and would have scanned at each refresh. It keeps its old plan.
- Putting `date_trunc` on a grid stopped minutes from being cut to a series' hours. The finer grid is now cut to the coarser.
- **One kind got slower, and is not mended.** Where a `generate_series` is left-joined by an equality, as in `days_without_gaps`, the inner join is taken for a lateral `unnest`. Shards then repeat each row for every step of the series: 93 times there,
  and 720 times for a month of hours. Before, a lone distinct count or percentile sent a group for each value and step, which is far cheaper while the values are few. The answers are right. The tests count the rows that shards send, and so missed it.
  `BroadcastJoins.attach` should make a series that stands by itself a side when an equality can look it up. A calendar that is a table is not affected.

## What is left

| kind | why |
| --- | --- |
| a repeat that compares rows with their group's mean | Every mean moves, so the whole sample and its halves are scanned again. Only the rows between the old and the new mean need be. |
| a new rolling distinct count | Each row was counted once for each of its windows, at over 100 ns a time. Those of a fixed length [now slide](rolling-distinct-counts.md). |
| a distinct count beside a top few | Not profiled at this size. If the halves disagree on the top, each has a count of its own. |
| "other" by a rank over all the groups of a nearly unique key | Every group is fetched. The rest could be the total less the leaders. |
| joins of two tables' samples | Their shards are cut differently and lie on other servers, so rows are fetched. They need an exchange. |
| windows with frames, or ordered by a float or a time; tiles that sum another column | There would be a group for nearly every row, so rows are fetched. |
| a check of rows above a condition on each row, as with `LATERAL (SELECT avg(x) …) WHERE x > avg` | It cannot move to the groups. It could be a read of its own. |
| subqueries and left joins over a row's own `unnest`; distinct counts above a union, or above a join to ranges | Rows are fetched. |
