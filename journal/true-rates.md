# Benchmarking at true rates

## The problem

`bench/dashboards` gave a table of 40 million rows samples of 100%, 10% and 1%, and let the first stand for the customer's 1% sample.
But a 100% sample has no estimates, so it skips their checks and their refusals. A `HAVING avg(…)` over 130,000 groups took 170 ms of CPU there, and 5,800 ms at 99%.
The headline figures were of a path that no customer takes.

A real 1% sample of 40 million rows needs 4 billion at the source, which is 1 TB.

## Getting only sampled keys

| option | why not, or why |
| --- | --- |
| Generate 100 times the rows, and keep those that hash low | The generators are SQL, and `documents`' key depends on nearly every step. It would take 100 times the 80 s that 8 million rows take, and dimensions would grow 100 times too. |
| A product setting that calls a 100% sample 1% | A switch for benchmarks alone, on the path that is being measured. |
| Use 99% | It has the checks, but not the refusals: each sampled row stands for 1.01. |
| **Vary each key until it hashes low** | Chosen. It takes about 100 hashes a row, in the generator's process. |

The variation is a function of the key, since churn finds loaded rows by generating them again. A number is multiplied by 4,000 and gets an offset, so a log stays in order.
A text gets four more digits inside its longest run of digits, so `LIKE 'com.%'` and `LIKE '%.pdf'` still match. A suffix would have broken the second.

The price: the table that is imitated has 100 times the rows, but as many hosts and customers as the generator made. So its groups are fuller than those of a true 1% of such a generator.
And the source has no unsampled rows, so tails and limits are the sample's own.

## Having PostgreSQL confirm a scaled answer

| option | why not, or why |
| --- | --- |
| Keep a 100% sample too, and check that | It checks other answers than those that were timed. |
| Repeat each row 100 times in PostgreSQL | 400 million rows for each panel, and wrong for listings and `percentile_cont`. |
| Allow each column a factor of 1 or 100 | `HAVING count(*) > 100` and rounded sums break it. |
| **Scaled aggregates in PostgreSQL, put where sampled rows are first aggregated** | Chosen. `ScaledQuery` finds those places in the syntax tree, and shares no other code with the servers. |

On its first run, PostgreSQL confirmed 92 of `bench/corpus`'s answers at 1%, and none was wrong. Six more count distinct values, which are extrapolated; `RATES=100%,…` still confirms those.
The stage `costs` has the same gap: a peer gets no figure for a panel whose rows depend on a scaled threshold or an extrapolated count.

## Exact queries on such a table

They were slow, as guessed, because `Pieces` took each row of the smallest stratum for 64. Here that stratum has every row, so a chunk was 0.5 MB instead of 32, and each chunk is a query of the engine.
It now learns the ratio from the pieces that it has read. `SELECT count(*), sum(watch_seconds) FROM plays` on 4 million rows, with the whole cluster on four quiet cores, alternately:

| | first after a start | second |
| --- | --- | --- |
| before | 32.1; 29.0; 24.5 s | 21.8; 22.5; 21.5 s |
| after | 6.6; 5.9; 6.4 s | 3.1; 3.1; 3.6 s |

Such a table is still read twice, once for the cuts and once for the rows.

## The first figures

`SIZE=small`: 4 million rows a table, two sample servers of 2 cores, the rest on 4, 300 analysts, one steady minute. One run each on quiet cores, with the estimators of the third release.

| folder | age p99 at 1%; 0.1%; 0.01% | age p50 | dashboard p99 | misses | refused | gateway cores |
| --- | --- | --- | --- | --- | --- | --- |
| `corpus` | 175; 156; 172 ms | 64 ms | 1,606 ms | 0 | 1.9% | 0.96 |
| `second-corpus` | 516; 144; 125 ms | 69 ms | 877 ms | 0 | 3.4% | 0.89 |
| `third-corpus` | 453; 251; 235 ms | | 2,327 ms | 0, but one panel timed out in the warm-up | 1.5% | 1.3 |

The gateways use more CPU than the sample servers, and the smallest sample is hardly younger than the largest. A refusal can be the dearest answer: `viewing_days` took 2 to 11 s to be refused.

## What the new checks cost

The same runs at ad484978 are in [the earlier figures](earlier-figures.md#dashboards). They are single runs with other seeds, beside a busy other half of the machine, so only large differences count.

| folder | refused, before; after | gateway cores | dashboard p99 |
| --- | --- | --- | --- |
| `corpus` | 1.9%; 3.3% | 0.96; 0.77 | 1.6; 0.3 s |
| `second-corpus` | 3.4%; 6.5% | 0.89; 1.35 | 0.9; 1.3 s |
| `third-corpus` | 1.5%; 5.6% | 1.3; 2.1 | 2.3; 43 s |

The third folder is a regression: its gateways were still working off the warm-up's backlog. It has not been profiled. The suspects are the top lists' runners-up and second pass, the extra count behind each figure, and scalar subqueries that are read twice.

The third folder then ran on 10 million rows, with the same 2 cores a sample server and the other nodes free to use the rest of a quiet 32-core machine: three runs each, alternately. Both versions are overloaded there.
In the third pair the host kept the cores waiting.

| | c680b4a3, with the old checks | ad484978 |
| --- | --- | --- |
| age p99 at 1% | 9.0; 9.2; 25.7 s | 15.3; 17.3; 27.0 s |
| age p50 | 76; 82; 154 ms | 89; 116; 291 ms |
| dashboard p99 | 56; 58; 96 s | 88; 68; 100 s |
| misses | 15; 12; 460 | 39; 37; 635 |
| refused | 1.5; 1.5; 2.0% | 4.3; 4.1; 5.0% |
| busy cores: sample servers, of 4; gateways | 3.1 to 3.6; 3.0 to 3.4 | 3.6 to 3.7; 3.0 to 4.2 |

In the small runs, four fifths of the 464 refusals belong to seven panels: `repeat_buyers`, `shared_cards`, `viewing_days`, `title_leaderboard`, `slowest_big_hosts`, `top_merchant_series` and `biggest_movers`. The first three ask about single customers' rows, which no sample has.
`title_leaderboard` sorts by a distinct count that cannot be bounded, though its order is probably right. So 2% cannot be reached by tuning alone, only by answering such panels from a larger sample or the source.

The checked run under faults found a gap in the checker, not in the servers: it read a withheld distinct count as 0. It now allows NULL only where its own count of values seen once leaves the number open.
