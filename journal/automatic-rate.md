# The automatic rate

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

A key range is judged by reading up to 50,001 of its rows. A count on a sample would cost less, but a read of a sample has one range, which for a list of prefixes spans the table.

## Measured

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
**So dashboards at `auto` are far from the 2% of refusals that a fixed rate is allowed.** Their speed under load was not measured, nor was the share of useful answers to public queries.
