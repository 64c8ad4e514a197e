# Panels that the read path had never seen

## The problem

The read path was built and tuned against `bench/corpus`, so that folder cannot show whether its speed and its answers carry
over to other tables. `bench/second-corpus` was written without sight of that folder or of the query code: a payment
processor with a uuid-keyed table, a log and a dimension, and 40 panels in six styles. Data and panels are synthetic and
model-written. From here on it is no longer unseen.

## The first run, as it was

Commit 9dc77914. The machine has 32 cores and had a load average of 45 to 97, so no wall time means anything. Each CPU figure is
one measurement, and includes whatever else the process did then: single panels can be off by hundreds of milliseconds.

**Answers.** 200,000 rows a table in three shards, the 100% sample, 10% churn a minute, 60 analysts for 30 s. Of 1,800 answers
none was refused, failed or stale. One answer of each of the 40 panels was asked again of PostgreSQL at its watermark, and none
was wrong. A second run, with another seed, checked 40 more, and none was wrong. The only reason for leaving the scan executor
was "wide numeric", 103 times beside 6,395 shard queries. Values were not checked at the larger size below.
On its 1% sample some panel was refused as depending on thin groups, which is as designed.

**CPU.** The stage `costs` of `bench/dashboards`, 2,000,000 rows a table, two cores for each sample server. Times are geometric
means over 40 panels. The ratio is shards plus gateway over plain DuckDB, on the 35 panels for which DuckDB had a figure.

| asked | shards, ms | gateway, ms | DuckDB, ms | ratio | panels over 1.5 |
| --- | --- | --- | --- | --- | --- |
| first | 82 | 29 | 88 | 1.63 | 16 |
| with other filters | 18 | 18 | 77 | 0.60 | 7 |
| as at first, a minute later | 15 | 20 | | | |

So a panel's first sight costs more than DuckDB, and later ones less. Panels with no filter or window are the same text in the
second row, and gain by reuse there.

## The worst kinds

| panel | kind | ratio: first, other filters | what is known |
| --- | --- | --- | --- |
| `repeat_buyers` | An aggregate of a group for each customer | 48, 15 | 3.9 s in the gateway. Every group travels there, in up to four hash parts. A 100% sample gets the same plan and probes as a small one. |
| `crypto_volume` | A sum of `numeric(38,18)` | 20, 21 | Values beyond 64 bits fall back to DuckDB, and cost as much when repeated: 0.6 s each time. |
| `shared_cards` | Leading groups by a distinct count, among very many | 7, 4 | Mostly in the gateway, also when repeated. |
| `outliers` | A filter on a scalar subquery | 6, 5 | 0.3 s on the shards also when repeated. Not looked into. |
| `trial_balance` | Sums of a `CASE` over `numeric(28,8)` | 6, 4 | Cheap once repeated. Not looked into. |
| `payment_count_by_key` | `count(DISTINCT key)` | 5, 1.1 | 2 s on the shards, which built sets of values that cannot repeat. |

`lag_heatmap` (20) and `merchant_trend` (10) were dear only in the gateway and only once, and cost 9 and 23 ms there the next time.

## What was mended

Only the last kind. Looker counts a table by `count(DISTINCT key)`, and a filtered measure by `count(DISTINCT CASE WHEN … THEN key END)`.
Where the key has one column and no join repeats its rows, both are now plain counts. The second was also extrapolated like
any distinct count, with a wide interval and a notice, and is now scaled like a count. Its CPU at the larger size was not measured again.

The existing test for "these values identify the key" was too generous to reuse, since it takes any cast to text, or a hash. That was harmless while it chose only the
scaling, and would now give a wrong count. So the new test takes only the column itself. For the same reason a lateral side no longer counts as unique because
of a join condition, whose value it may have copied from the left side.

## A third folder

By now the read path had been tuned on the second folder too. `bench/third-corpus` was written without sight of the SQL of either
folder, of the query code or of this page. It is a video streaming service: a log of plays with a `jsonb` column, uuid-keyed reviews
with free text, a dimension of titles, and 40 panels in five styles. Data and panels are synthetic and model-written. From here on it is
no longer unseen either.

All panels were written before any was timed. A trial on 20,000 rows found one mistake in them: the check compares rows in order, and
`top_title_series` had ties in its `ORDER BY`. It and three like it got tie-breakers. The peers could not load a `jsonb` column, so
`bench/panel-costs.py` now gives it to DuckDB as `JSON` and to ClickHouse as `String`.

### Its first run, as it was

Commit 58b6643a, alone on a VM with 8 AMD EPYC cores and 32 GB. It is one run, and each panel's CPU is one measurement.

```sh
CORPUS=bench/third-corpus SAMPLE_CORES=2 STAGES='costs steady verify' bench/dashboards --rows 4000000
```

**CPU.** Times are geometric means in milliseconds. The ratio is shards plus gateway over the better peer, on the 38 panels for which a peer had a
figure. DuckDB had 38 and ClickHouse 35; neither had `toxic_domains` or `experiment_readout`. Peers are not asked a third time, so the last
row is set against their first figures.

| asked | shards | gateway | DuckDB | ClickHouse | ratio | panels over 1.5 |
| --- | --- | --- | --- | --- | --- | --- |
| first | 78 | 20 | 138 | 114 | 1.10 | 15 |
| with other filters | 59 | 15 | 124 | 130 | 1.06 | 15 |
| as at first, a minute later | 9.4 | 9.7 | | | 0.22 | 4 |

So a panel costs about what the better peer does, until it is repeated. Other filters gained almost nothing here, unlike on the second folder.

**Load.** 300 analysts and 400 writes a second, for two minutes. A dashboard took 86 ms at the median and 2,064 ms at p99. Panels took
135, 216 and 1,704 ms at p99 on the 1%, 10% and 100% samples. Only `concurrent_streams` and `viewing_days` ever took over 0.6 s on the 100%
sample, so they make that tail. The sample servers used 1.18 cores, and the gateways 1.23.

**Answers.** 5,536 were given, and none failed or was stale. 76 were refused as resting on thin groups, as designed: all were
`viewing_days`, which has a group for each viewer, 44 at 1% and 32 at 10%. PostgreSQL gave one answer of each of the 40 panels again at its
watermark, from the 100% sample under churn, and none was wrong. Estimates from the smaller samples were not checked.

### Its worst kinds

| panels | kind | ratio: first, other filters | what is known |
| --- | --- | --- | --- |
| `concurrent_streams` | A sum of a literal that each branch of a `UNION ALL` supplies | 17, 146 | The only panel that left the scan executor, as "a constant that was not folded". It took 1.3 to 1.5 s on the shards whatever its window, also when repeated. |
| `viewing_days` | Groups of a group for each viewer, with a distinct count | 19, 14 | 1.1 to 3.2 s in the gateway, also when repeated. It is the kind of `repeat_buyers` above. |
| `completion_by_genre` | An average of a numeric quotient of a play's column and a title's | 22, 13 | 0.6 and 1.4 s on the shards. Cheap once repeated. |
| `discovery_sources`, `codec_bitrate` | Paths into `jsonb` values that are nearly all different | 7.3, 6.7; 5.8, 0.9 | Up to 4.4 s on the shards. Cheap once repeated. |
| `review_length`, `complaints_daily`, `mentions`, `search_cloud` | `length`, `lower`, `LIKE` and `~*` on free text | 1.7 to 4.4 | On the shards. Cheap once repeated. |
| `top_titles_by_country` | The first three groups of each partition | 2.8, 2.1 | Mostly in the gateway, also when repeated. |
| `active_viewers`, `period_over_period`, `title_leaderboard` | Distinct counts of viewers or sessions | up to 2.5 | `active_viewers` costs nearly as much when repeated. |

The others over 1.5 were `recent_errors` (2.0, 1.6), and once each `startup_heatmap`, `review_count`, `failure_rate` and
`startup_percentiles`. The last two had short windows, on which the gateway's 4 to 9 ms are about all that DuckDB needs.

## A grocery chain

`bench/grocery-sales` is a log of till lines with two dimensions, and 40 panels in eight styles. It was written from the users' manual alone, without sight of the query code,
of this journal or of another folder's panels. Data and panels are synthetic and model-written. They were tried only on PostgreSQL before this run, and none was changed afterwards.

### Its first run, as it was

Commit d74b7a4f, once, on 16 cores of their own of a 32-core AMD EPYC virtual machine. That is half of two real shards' rows and cores. Rates are true, and 300 analysts asked while 1,000 rows changed in a second.
The windows end at the top of the key, so **one shard has nearly all the rows that panels read:** up to 10 million, on 4 cores.

```sh
CORPUS=bench/grocery-sales SAMPLE_CORES=4 STAGES='first steady verify' bench/dashboards --rows 20000000
```

| at 1% | misses, of all rates | age p50; p99 | dashboard p99 | refused as biased |
| --- | --- | --- | --- | --- |
| target | none | p99 of 100 ms | 250 ms | 5% |
| steady, two minutes | none of 6,010 | 31; **173 ms** | **502 ms** | 16 of 2,010 |
| the first minute | none of 3,000 | 55; 1,098 ms | **16.1 s**, against 1 s | 10 of 1,000 |

**Both targets for p99 are missed.** Over all three rates 7% were refused, mostly distinct counts on the small samples. All 16 refusals at 1% were `cashier_discounts`, whose cashiers are equal but for noise.
In a warm-up, `share_of_store` failed at 0.01% with a division by zero. Its divisor is a store's sales less its returns, and has no `nullif`.

| the slowest panels at 1%, steady | kind | median; longest, ms |
| --- | --- | --- |
| `what_the_best_members_buy` | A sample filtered by its own top 100 of 800,000 groups | 198; 2,638 |
| `department_reach` | Distinct counts by a dimension, over that of all rows | 24; 416 |
| `top_with_others` | A distinct count beside a top few | 39; 338 |
| `members_last_28_days` | A rolling distinct count | 36; 283 |
| `best_sellers`, `top_members`, `pareto_of_articles` | Top lists of 6,000 to 800,000 groups | 17 to 34; 240 to 264 |
| `above_category_mean` | Rows against their group's mean | 91; 224 |

With heaps of 2.5 GB, on crowded cores, the first of these got no answer in 60 s.

**Answers.** PostgreSQL gave 64 answers of the 1% sample again, one for each panel and stage, at their watermarks. None was wrong. The other 16 have an estimate of distinct values, which no exact query gives.

### What was mended

32 more queries were then written with sight of the planner, to look for cliffs. On crowded cores and heaps of 2.5 GB, 12 of them ran out of 5 s. The rules below came from both sets, so the folder is no longer unseen.

a5791afc ran against the same with all these changes, on the 20 million rows without churn. The cores were crowded eight times over, so figures are CPU milliseconds of a new panel, the lower of one or two asks. They vary by half between runs.
"Over" means that it was stopped after 10 s, having used so much. Each row shows mostly its own rule, but none was measured alone.

| rule | panel | shards: before; after | gateway: before; after |
| --- | --- | --- | --- |
| [Windows slide over each step's values](rolling-distinct-counts.md) | 28-day actives by day | 7,352; 312 | 550; 122 |
| Rounds find a top list's leaders in every half of the sample, and an `IN` in a `FILTER` reads its list once | `what_the_best_members_buy` | over 8,828; 4,667 | over 607; 323 |
| | the top 100 members' share | 7,020; 3,893 | 268; 215 |
| `a = b OR a IS NULL AND b IS NULL` is an equality | Power BI's join to 50,000 products | over 1,232; 186 | over 4,197; 65 |
| `LEFT JOIN unnest(…) ON true` unnests an array of one NULL in place of none | Looker's count by element | over 5,388; 736 | over 347; 65 |
| Labelled branches of a union are counted apart | distinct members of two channels | over 4,396; 244 | over 1,096; 96 |
| A grand total is read from the rows, so that the list has rounds | the top ten members, with their shares | 826; 776 | 243; 71 |
| Coarser groups come from the finer read | `share_of_store` | 176; 157 | 34; 49 |
| | `dear_lines`, with three grouping sets | 408; 547 | 46; 101 |
| A left join whose padded rows are all dropped is an inner one | `baskets` | 231; 444 | 57; 113 |

**The last two rules show no gain here.** In the [comparison with the peers](new-panels.md#the-grocery-chain), `share_of_store` went from 184 to 105, `dear_lines` from 498 to 485 and `baskets` from 273 to 212. Asked 13 more times, `baskets` came down from 561 to 213 as its code was compiled.
Both rules are kept for the scans and the copied columns that they spare, which `EXPLAIN` shows. A grand total costs a second scan where the groups are few, which was not measured.

**The dashboards were not run again,** since no cores of their own were free. So it is not known whether the targets are now met, and a new `what_the_best_members_buy` alone makes that unlikely.

A mistake: the first sharing of reads also took a list of rows for a finer grouping, and gave wrong averages. `BroadcastJoinsTest` caught it before it landed.

### What is left

| kind | why |
| --- | --- |
| a top list of 800,000 groups under a check of halves: 4 s of the shards' CPU | The rounds spare the gateway, but a shard still builds a group for each key and hash part, at about 500 ns a row. Its repeats cost 130 to 150 ms. Shards could find the leaders of the whole first, and split only those that could lead a half. |
| a dimension without a sample, under a new filter: 150 to 600 ms on the gateway | Each new side reads all 50,000 rows from the source again, as objects. One kept copy of the table could serve them all. |
| groups of 700,000 to 800,000 groups, a pivot of articles by week, "other" by a rank | They took about 5 s or more on the crowded cores, and were not profiled. |
| rows against their group's mean | As [before](a-samples-own-groups.md#what-is-left), every refresh scans the whole and its halves. |
| a distinct count above a join to ranges; `EXISTS` over a row's own `unnest`; tiles that sum another column; joins of two samples | Rows are fetched. |

## A mobile network

`bench/mobile-network` is an operator's usage records, keyed by subscriber, with two dimensions and 40 panels in eight styles. It was written from the users' manual and the format of `holes.json`, without sight of the
query code, of this journal or of another folder's SQL. Data and panels are synthetic and model-written. The panels were tried only on PostgreSQL before they were committed as 35ba3fdc, and none has changed since.

Three things came between that commit and the first run. Three filters got ranges for new thresholds, which makes the load harder (3d7765e4). A rehearsal of [another comparison](three-releases.md) ran most of the
panels on 162becc and on 0.5.0, and nothing was tuned to it. And the check, which called `{32.275999999999996}` wrong for `{32.276}`, now gives an array's fractions the tolerance of other fractions (8effc299).

### Its first run, as it was

"Before" is 35ba3fdc with those two commits. "After" is 33bde9ad, which has cheaper [digests](cost-of-a-repeat.md) among its changes. They ran alternately, each time from a copy of the loaded cluster and with new analysts,
on a 32-core AMD EPYC virtual machine. The two set-ups below ran at the same time, on 16 cores each, and nothing else did. **The third run of "after" was lost to the clock,** since PostgreSQL took 7 minutes over each check of the 1% sample.

```sh
CORPUS=bench/mobile-network SAMPLE_CORES=4 STAGES='first steady verify' bench/dashboards --rows 20000000
```

That is half of two real shards' rows and cores, at true rates, with 300 analysts and 1,000 changes a second. Times are in milliseconds. Ages and refusals are of the 1% sample, and the rest of all three rates.

| steady, two minutes | misses, of 6,000 | age p50; p99 | dashboard p50; p99 | refused, of 2,000 | CPU-seconds: shards; gateways |
| --- | --- | --- | --- | --- | --- |
| target | none | p99 of 100 | p99 of 250 | 100 | |
| before, 1 | none | 58; 385 | 58; 2,605 | 154 | 357; 69 |
| after, 1 | none | 56; **330** | 60; **1,565** | **173** | 337; 73 |
| before, 2 | none | 59; 401 | 54; 1,483 | 163 | 335; 67 |
| after, 2 | none | 57; **285** | 60; **803** | **170** | 324; 75 |
| before, 3 | none | 60; 305 | 57; 469 | 169 | 295; 69 |

| the first minute | misses, of 3,000 | age p50; p99 | dashboard p50; p99 | refused, of 1,000 |
| --- | --- | --- | --- | --- |
| target | none | | p99 of 1,000 | 50 |
| before, 1 | 1, marked stale | 125; 2,310 | 1,090; 19,399 | 98 |
| after, 1 | none | 115; 1,540 | 786; **21,234** | 96 |
| before, 2 | none | 103; 1,020 | 492; 23,462 | 95 |
| after, 2 | none | 124; 1,270 | 987; **27,918** | 85 |
| before, 3 | 1, marked stale | 72; 5,734 | 315; 22,282 | 82 |

**Only the target for misses is met,** and every other figure is worse than the grocery chain's. The runs of one commit differ more than the two commits do, so no gain is shown. Over all three rates, 12 to 13% of the panels were refused.

| the slowest panels at 1%, steady | kind | after: medians; longest | before: longest |
| --- | --- | --- | --- |
| `sessions_above_their_app` | Rows against their group's mean | 264 to 281; 1,122 | 4,620 |
| `activation_cohorts` | A distinct count of subscribers, by year and day | 53; 1,491 | 647 |
| `destinations` | A join to nine prefixes by `LIKE` | 160 to 177; 1,360 | 958 |
| `tenure_tiers` | A median under `= ANY` of an array column | 52 to 62; 946 | 872 |
| `top_districts_by_maker` | Two dimensions, filtered by a top list | 84; 897 | |
| `revenue_per_user` | A distinct count of subscribers, by week and tariff | 41 to 43; 524 | 1,597 |

Only each run's five slowest were kept. `rating_errors`, `share_of_heaviest_sessions`, `revenue_cards` and `margin_rollup` also took 1.4 to 1.7 s once, in the first run of "before".
The first and the third row are slow at the median, so their repeats may scan. In the first minute, the longest were mostly distinct counts by group: `attached_subscribers`, `revenue_per_user` and `activation_cohorts` took up to 28 to 35 s.
None of this was profiled, and nothing was mended.

| refused at 1%, steady | after: 1; 2 | kind |
| --- | --- | --- |
| `revenue_matrix` | 44; 53 | Power BI's distinct count, which adds a `max` for NULL, in each group |
| `active_subscribers` | 40; 47 | One distinct count, whose bounds are not within twofold |
| `subscriber_facts` | 46; 40 | Groups of a group for each subscriber, which needs a sample by site |
| `corporate_access_points` | 30; 21 | The top few of 60 customers that are equal but for noise |
| `worst_cells` | 10; 9 | The cells with the most drops, among near ties |

The reasons come from a small run, which did not refuse `revenue_matrix`. It had 200,000 rows and no C2 compiler, on crowded cores. There `sessions_above_their_app` took 12 s at the median, and once ran out of 40 s in the warm-up.

**Answers.** PostgreSQL gave 64 answers again in each run, one for each panel and stage: from the 1% sample in each commit's first run, and from the 0.1% sample in the others. None of the 320 was wrong.
Another 8 to 12 in each run have an estimate of distinct values, which no exact query gives.

### On twenty small shards

```sh
bench/twenty-shards.py small --corpus bench/mobile-network --stages warm,steady,paused,verify --seconds 60 --checked-rate 1%
```

Two million rows were in 20 shards on 8 servers. No panel was missed, of 3,000 in each stage.

| | steady: age p50; p99 | dashboard p99 | paused: age p50; p99 | dashboard p99 | refused at 1%, of 1,000: steady; paused |
| --- | --- | --- | --- | --- | --- |
| target | | | p99 of 500 | 1,000 | 50 |
| before, 1 | 73; 181 | 668 | 69; 344 | 827 | 82; 91 |
| after, 1 | 72; 200 | 586 | 74; 244 | 639 | 86; 90 |
| before, 2 | 76; 182 | 504 | 70; 274 | **1,024** | 85; 83 |
| after, 2 | 77; 162 | 481 | 70; 253 | 823 | 68; 86 |
| before, 3 | 72; 142 | 494 | 68; 212 | 799 | 74; 75 |

Under pauses, "after" met the targets for time in both runs, and missed that for refusals. The slowest panel was again mostly `sessions_above_their_app`, with up to 1.2 s after and 1.9 s before.
PostgreSQL confirmed all 478 answers that it could check, and 88 distinct counts agreed with first scans at their watermarks.
