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
