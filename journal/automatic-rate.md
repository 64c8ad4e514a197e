# The automatic rate

The trials, the lent measures and the headline below were replaced, since [figures passed unmeasured](bugs/auto-lent-precision.md).

## The problem

Of 105 public queries at 1%, 43 were far off and 17 refused. The analyst had to guess a rate for each, and nothing said when the guess was too small.

## Measuring the error

| option | verdict |
| --- | --- |
| The sampled rows behind each figure, which every answer has | Free, but blind to the values. With 285 rows a group it asks too much of `avg(weight + 5000)`, and with 2,850 too little of a heavy-tailed sum. |
| Add bounds to the query itself | Bounds cost several times the query, and selecting them lifts some refusals. |
| **A trial with bounds chooses, and the sampled rows watch over the choice** | Chosen. A repeat runs as at a fixed rate. Its error is the trial's, times the root of how its rows have fallen. |

The dearest trial is skipped if a smaller sample's predicts four fifths of the limit. A panel goes up as soon as its error passes the limit, and down only when its rows have quadrupled, so it cannot flap.

The worst of the first 20 rows would hold a breakdown to its rarest group, and a series to the bucket that has just begun. Their median would let the second of three large groups be far off. So the leading rows are the larger half, and any within a fifth of the largest.

A listing, a `DISTINCT` and a maximum have no interval. They go to the source if they may. If not, the largest sample answers with its usual notices, since refusing would fail every dashboard's table of recent errors.

## A watermark for the source

The source is ahead of its samples. Giving a connection's later reads a floor would keep the promise on that connection alone, and it holds across gateways. So the answer waits until the table's watermark has reached its timestamp,
which takes about a tick. The price is that a look-up by key fails under `auto` while the table's samples are stuck. A block whose first read was of a sample reads the source at that watermark if it is unchanged, and otherwise not at all.

A key range was at first judged by reading up to 50,001 of its rows. `bench/fourth-corpus` is keyed by city, so every new panel of a dashboard did that, and on a crowded machine those panels all timed out. Remembering the result (660b7e67)
did not help, since they all ask before the first has it. Now a sample counts up to four of the ranges, and the source is asked only if that leaves a doubt. A scan that the guard will refuse no longer pins every tablet first.

## Paying for a choice once

A trial is dear: nine aggregates for each sum, a survey and a tail. In the first run under load trials were 64% of a gateway's profile, and a refused panel had been repeating its own at every refresh.

| who shares a measure | verdict |
| --- | --- |
| One shape | Each refresh has a new threshold or range, so each would wait for up to three trials. |
| All shapes that differ in their constants | `kind = 'video'` can have outliers that `kind = 'text'` lacks, and no count of rows shows it. |
| **Those that differ in their times, and in thresholds between the same powers of 4** | Chosen. The new shape's own rows still scale the error. |

A refusal is a measure like any other. The refused panel runs as at a fixed rate, and gets a new trial when its rows have grown by a quarter, or after five minutes. Refusing from memory alone would be cheaper, but would not notice a table that has filled.

Each gateway still measures for itself, so two may differ on a panel that is near the limit.

## Which refusals were needless

These are the errors in percent of some panels of `bench/third-corpus` on 10 million sampled rows: the best, the median and the worst of the leading rows. All were refused.

| panel | the column that leads | another column | now |
| --- | --- | --- | --- |
| `moderation_delay` | count: 1, 1, 1 | median: 3, 7, 8 | would pass |
| `top_titles_by_country` | hours: 3, 7, 8 | | would pass |
| `platform_pivot` | count: 2, 3, 3 | average: 3, 5, 6 | would pass |
| `startup_percentiles` | median: 2, 3, 3 | 99th percentile: 17, 44, 99 | refused |
| `watch_tiers` | count: 0, 0, 0 | distinct viewers: 149, 207, 259 | refused |
| `starts` | count: 12, 16, 21 | | refused |

Holding every figure to the limit is right while a larger sample exists. It is wrong as the test for a refusal, since the first three answers are plainly useful. So the last resort is judged by its headline. Judging it by that alone would pass `watch_tiers`,
with a column of noise. Hence each column's median must be within five times the limit: a half-width of 25% is a typical error of 9%.

What remains is not needless. A bucket of 200 sampled rows is ±14% by any rule, and the bounds of a distinct count of mostly single values are wide on any sample of rows. Those want a larger `max_error`, or a sample by that column.

## Measured

### Before the headline

The 40 panels of `bench/third-corpus`, for one analyst, three times a minute apart, with scans of the source refused and the default of 5% (04ddda7e). The largest sample has 4 million rows, a hundredth of the customer's.

| read | panels |
| --- | --- |
| 0.01% | 1 |
| 0.1% | 4 |
| 1% | 12 |
| refused, with an error of up to 50% | 8 |
| refused, with a larger error or no bound | 13 |
| refused as biased at 1% too | 2 |

No panel changed its choice. Errors would be a tenth at the customer's size, so the eight should then be answered, and most of the thirteen not. Those are series with a few rows in each bucket, and distinct counts, whose intervals stay wide.
**So dashboards at `auto` are far from the 2% of refusals that a fixed rate is allowed.** 

### Under load

`SIZE=small STAGES=steady CORPUS=bench/fourth-corpus bench/dashboards --rows 10000000 --auto`, once, with the whole cluster on eight cores (27baefed). Other work took 0.9 of them. Answers were not checked.

| answers from 0.01%; 0.1%; 1% | refused | misses | age p99 | dashboard p99 |
| --- | --- | --- | --- | --- |
| 8; 26; 66% | 37% | 142 | 4.4 to 4.9 s | 66 s |

**That misses every target.** Of the 1,583 refusals, 1,474 were for `max_error` and the rest for bias. Five analysts' 40 panels were then asked once each: 78 met the limit in full, 44 by their headline alone, and 78 were refused.
So the headline takes refusals from 61% to 39% at this size.

The tablet servers took 2.4 of the four cores that they shared with the gateways. One panel, `city_movers`, had 109 of the misses. Its join with all cities made the keys look narrowed, and a look-up of keys then scanned the source.
Those look-ups now ask a sample first too, and the panel is refused in 0.1 to 0.3 s once warm. The run was not repeated after that. The first scan for tails also fell in it, and trials were still 29% of the gateway's profile.

### Joins that name keys

The same command with `bench/fifth-corpus` had 262 misses and 58% refused (04cac597). Its key begins with the account. For each new window of three panels, the choice looked up which accounts their joins name, and those exact queries waited until their clients timed out.
Each row is one run, with answers unchecked.

| change | misses | dashboard p99, s |
| --- | --- | --- |
| none | 262 | 87 |
| A look-up gets 5,000 keys at most, and reads only narrow ranges of a sampled table | 144 | 67 |
| One that named too many keys is remembered for five minutes, and equal ones wait for it | 229 | 83 |
| [The first minute's mends](the-first-minute.md) (ebc373cb) | 145 | 65 |

**That is not mended.** All 145 are still those three panels. With 100 analysts on shared cores the steady minute had no miss. Stack dumps show the look-ups waiting for a tablet server, whose engine has a low priority on crowded cores.
A look-up that is cancelled, or that finds a few hundred large accounts, is not remembered. Which of these keeps the queue alive is not known. The choice should probably not wait for the source at all.
