# The main job on three releases

## The problem

Each release was measured on its own panels with its own load generator, so no figure said what the work since the first one had gained.
This page runs one load on the first release (162becc), on 0.5.0 (8a8bca51) and on 0.6 (559c96fa, whose product code is that of 2dfbfa56).

## One load for all

| option | verdict |
| --- | --- |
| The built-in ten panels, with each release's own generator, [as for writes](write-path-against-the-release.md) | Not run. The first release was [tuned to them](first-release-figures.md), and three generators would measure in three ways. |
| One release's generator for all | Its writes go through the Java client, which servers accept only from one release back. The first release's generator also has no folders of panels. |
| 0.6's analysts and check, which speak SQL, with the churn as SQL too | Built, as `bench/releases.py`. `RETURNING _commit_ts` gives the check each row's versions. |

The tables are [the mobile network's](unseen-panels.md#a-mobile-network), to which no release was tuned. The first release has no `jsonb` or array columns, so two columns and the five panels that read them are left out.
So are three whose form it refuses. That leaves 32, **without some of the slowest,** and analysts have 9.5 each on average. All three releases got the same 9,954,330 rows, by `COPY` from 0.6.

```sh
bench/releases.py /tmp/releases load first=CHECKOUT previous=CHECKOUT --rows 10000000
bench/releases.py /tmp/releases run first --seed 4101 --checked-rate 0.1%     # and previous, and this; then 4102 and 4103
```

Two sample servers had 4 cores each: a quarter of two real shards' rows, on half of their cores. Rates are true, 300 analysts refresh every minute, and 500 rows change in a second.
Each run starts a copy of the loaded cluster, warms up for a minute and is measured for one. The three releases have the same analysts and changes in a round.

The machine was a 32-core AMD EPYC virtual machine that ran nothing else, and each release had 16 cores. In each round the first release ran alone, and then the other two side by side.
They swapped halves in the second round.

## Every run

Times are in milliseconds. Ages and refusals are of the 1% sample, and the rest of all three rates.

| release, round | misses | age p50; p99 | dashboard p50; p99 | refused | cores: shards; gateways | writes: p50; p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 162becc, 1 | 591 of 3,555 | 1,728; 34,341 | 20,840; 109,052 | none | 7.27; 6.64 | 29; 376 |
| 162becc, 2 | 759 of 3,553 | 1,532; 38,011 | 19,923; 106,430 | none | 7.25; 6.68 | 37; 473 |
| 162becc, 3 | 679 of 3,589 | 1,565; 35,389 | 25,690; 104,858 | none | 7.16; 6.68 | 35; 399 |
| 0.5.0, 1 | none of 2,850 | 46; 108 | 37; 186 | 6.4% | 0.94; 1.03 | 4.7; 3,517 |
| 0.5.0, 2 | none of 2,846 | 43; 100 | 39; 182 | 6.7% | 0.89; 1.03 | 5.6; 10,373 |
| 0.5.0, 3 | none of 2,846 | 42; 109 | 32; 161 | 7.6% | 0.84; 0.89 | 3.5; 1,210 |
| 0.6, 1 | none of 2,850 | 44; 98 | 35; 221 | 8.0% | 1.08; 1.07 | 5.0; 8,737 |
| 0.6, 2 | none of 2,846 | 42; 102 | 35; 200 | 9.8% | 1.07; 1.04 | 5.0; 9,486 |
| 0.6, 3 | none of 2,846 | 42; 111 | 30; 162 | 9.6% | 0.95; 0.91 | 3.6; 3,192 |

| age p99 of the smaller samples, by round | 0.1% | 0.01% |
| --- | --- | --- |
| 162becc | 14,614, 10,092, 14,156 | 4,194, 3,178, 3,752 |
| 0.5.0 | 66, 64, 69 | 57, 50, 44 |
| 0.6 | 63, 60, 59 | 43, 43, 39 |

PostgreSQL gave 26 answers of each run again at their watermarks, and none of the 234 was wrong. They were of the 0.1% sample, except in the first round of 0.5.0 and 0.6, where they were of the 1% sample.
Another 3 to 5 in each run have an estimate of distinct values, and were not checked. No write failed.

## What it shows

- **The first release cannot carry this load.** Its shards' cores are full and panels queue, so its times measure the overload and would differ with the run's length. Its counts include panels that were due in the warm-up.
  Most of its misses waited a minute for a connection, and the others were stale or ran out of 40 s. Both later releases answer with a seventh of its CPU.
- **0.6 is no faster than 0.5.0 here.** Their ages at 1% are the same within the noise, and those of the smaller samples are 3 to 14 ms lower. Its dashboard p99 was higher in each round, by 35, 18 and 1 ms.
  The load is light, and has neither many shards nor faults, which is where most of 0.6's work on dashboards went.
- **0.6's shards take 13 to 20% more CPU,** in each round. That was not traced. [Digests](cost-of-a-repeat.md) are one thing that they do and 0.5.0's do not.
- **0.6 refuses more.** The whole difference at 1% is `active_subscribers`, a distinct count that it refused 15 to 29 times in a run and 0.5.0 always answered. Whether those answers were near the truth is not known.
- **One panel is slower in each round.** `destinations`, a join by `LIKE`, took 118, 110 and 76 ms at the median, where 0.5.0 took 87, 77 and 56.
- **Writes waited for seconds on both later releases,** and not on the first. Their figures include the minute after the start, and were not recorded by the second, so the cause is not known.

## What failed

The first churn had a thread for each of 48 connections. In a rehearsal it ran 15 s late at the median on 0.5.0, and 78 s late on the first release. One thread that serves 96 connections keeps up.
That rehearsal is no fair run, since its churn lagged and other work shared the first release's cores. Its ages at p99 were 114 ms and 33 s, and its dashboards 350 ms and 94 s.
