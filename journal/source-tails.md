# Outliers that no sample has

## The problem

A sample that lacks a column's outliers looks exactly like a sample of a clean column. The [survey](intervals.md) of the largest
sample moved that limit, and left two kinds of false interval. A sum on the largest sample itself held as little as 5% of the
time ("1 row in 5,000 is 2,000 times larger"). And a group with five times its share of the outliers held 80%. The test excused
27 such cells. On a real cluster it was worse than the docs said: groups that owned the outliers held 36–58%, while their clean
neighbours were 5 to 70 times as wide as the normal interval.

## What the tablets should keep

Only the last of these was built. The others were ruled out by arithmetic on the cases above.

| summary | why not |
| --- | --- |
| the maximum | It holds, but says nothing of frequency or place. One giant widens every group. |
| an exact histogram | It cures sums of the whole table. It cannot say which group has the outliers, and cannot forget a deleted value without the row's old version, which an upsert does not read. |
| that, and a survey of each group on the largest sample | It adds nothing when the query is on the largest sample. At 40 billion rows the survey's cap of 2 million rows makes it smaller than the query's own sample. |
| that, and a multiple of each group's share | Five times the share would hold "1 in 500 is 100 times larger" at about 1.8 times the normal width. No multiple serves "1 in 5,000 is 2,000 times larger": the clean and the crowded group have the same evidence. |
| the largest rows | They can be filtered and grouped, but hide a second kind of outlier behind a numerous first. |
| **a priority sample of rows, by the square of the value** | |

A row is kept if `|x| / √u` is above a threshold, with `u` from the key's hash. That has four properties that the design rests on:

- The largest rows are kept for certain and the rest with a known chance, so any filter or group of them is unbiased.
- Whether a row is kept depends on that row alone. An update or a delete is a removal by key and perhaps an insert, with no old version.
- Samples of key ranges merge by being put together and thinned.
- With one `u` for all columns, a row's chance to be in any of several tails is its highest. That covers `price * quantity`.

The gateway runs those rows through a copy of the query's own `FROM`, `WHERE` and `GROUP BY`, and joins the result to the sample's
groups. A condition that they cannot evaluate is dropped, which can only add outliers. What a group is allowed is capped at five
times its largest, in sampled rows, since a sample rarely lacks five expected values.

## Where it lives

Nothing is stored. A stored summary needs a new format, a migration, a rule for splits and a place in snapshots, and old data
would still need a scan. So a leader scans when first asked, and again after a split or a move. Scanning again and again,
with no following of writes, was the simplest: but at 67 million rows a server it is a minute of reading for each round, and is
blind to an outlier written since. The loop queues each entry's changes, only for tables whose bounds were asked for, and a worker
applies them.

I first planned to push summaries to the controllers. A thousand servers' rows would then pass through the loop that raises
watermarks, whether or not anyone wanted bounds. Gateways pull from the servers instead, with a version, and share each round.
With 20,000 tablets some range is always between leaders, so a gateway pieces the key space together from its newest replies.

The price is that a tail is at no watermark. Keeping replaced rows for two minutes would cover `read_at`, but under heavy churn the
dead rows would raise the threshold for the live ones. It was not built.

## What each change gained

By `IntervalCoverageTest`, 844 cells:

| change | effect |
| --- | --- |
| each group's own excess, as a third account of its reach | No cell of a sum or an average under 93%. The worst went from 5% to over 95%. |
| no share of values that the tail would have shown in the group | It came with the first, and is what narrows clean groups: 20 and 70 times the normal width to 1.0 on a cluster. |
| the tail's threshold as a limit on the guessed unseen value | A placeholder price went from 4.2 times the normal width to under 2. Fewer open sides with many rows: `sum(paid)` 10% to 1%. |
| a tenth less of that guess for averages | With the last, chi-squared at 100 rows went from 2.1 times to under 2. |

The last two came after the seven new distributions had been seen once, so those are held out for coverage and not for width. The
columns of the cluster run below were written afterwards, and changed nothing.

What went wrong on the way:

- An average missed when the known excess was most of it. The excess is exact, but it is divided by a row count that is not. The
  share had never needed that term, since it grows with the sampled count.
- The tail found values just beyond a column's clear end, the ceiling was lost, and two humps were open 45% of the time instead of
  41%. A crowd that only spills into the next bin is still an end.
- Using the threshold as a limit everywhere closed nearly all open sides, one at 132 times the normal width. That is true and
  useless. It now closes a side only if the limit is below the values' total.
- The finite population factor had shrunk the excess too, which is wrong at large rates: the excess is not sampled.
- Dropping long cells to save room would have lost exactly the outliers of `sum(bytes) WHERE body LIKE …`. A row now says which
  cells it lacks, and conditions on those columns are not applied.

## On a cluster

Three million rows in 500 groups were loaded by the first release, which answered first, and then opened by this code. The only
sample is 5%. The rows below are at that rate, with 300 sampled rows a group.

| | before | after |
| --- | --- | --- |
| 1 in 600 is 300 times larger, in a fifth of the groups: those hold | 36% | 100% |
| 1 in 3,000 is 20,000 times larger, likewise | 52% | 99% |
| the other groups' width, for the sum and the average | 19.8×, 70.3× | 1.0×, 1.0× |
| rare chargebacks in all groups | 91.6% | 97.8% |
| ms for two bounds of 7 groups: the first query, and repeated | 383, 137 | 3,182, 172 |
| the same query with no bounds, repeated | 27 | 37 |

The times are single runs at a load average of 40, and the last row shows their noise. The first query pays for the scan. The CPU
of following writes was not measured.

### Columns that nothing was fitted to

This is the same table at three rates. A cell gives the median error, the coverage and the share of open intervals. Where the normal interval holds, a cell also gives the width
against it. Rows "with them" are 100 groups, so their coverage is known to about ±4 points.

| column | values |
| --- | --- |
| `weibull`, `beta`, `lomax` | Weibull with k = 0.5; beta(2, 5); Lomax with a tail of 1.25 |
| `whales` | gamma(2), and 1 row in 1,500 is 600 times larger |
| `chargebacks` | lognormal with σ = 0.6, and 1 row in 2,500 is −500 times that |
| `crowded` | gamma(3), and in a fifth of the groups 1 row in 600 is 300 times larger |
| `giants` | uniform from 1 to 3, and in a fifth of the groups 1 row in 3,000 is 20,000 times larger |

| estimate | 0.2%: 12 rows | 1%: 60 | 5%: 300 |
| --- | --- | --- | --- |
| `sum(weibull)` | ±43%, 98.0% (76% open) | ±21%, 99.0% (17% open) | ±9%, 96.8%, 1.6× |
| `sum(beta)` | ±21%, 99.4% (6% open) | ±10%, 97.8%, 1.2× | ±4%, 96.0%, 1.0× |
| `sum(lomax)` | ±59%, 96.6% (74% open) | ±37%, 98.6% (45% open) | ±26%, 97.6% (25% open) |
| `sum(whales)` | ±33%, 99.4% (12% open) | ±28%, 97.8% (4% open) | ±27%, 98.2% (17% open) |
| `sum(chargebacks)` | ±31%, 99.0% (13% open) | ±22%, 98.4% (2% open) | ±23%, 97.8% (8% open) |
| `sum(crowded)`, with them | ±38%, 100.0% (4% open) | ±35%, 97.0% (8% open) | ±32%, 100.0% (30% open) |
| `sum(crowded)`, without | ±20%, 99.2% (6% open) | ±10%, 98.5%, 1.3× | ±5%, 96.8%, 1.0× |
| `sum(giants)`, with them | ±85%, 97.0% (1% open) | ±85%, 97.0% (2% open) | ±85%, 99.0% (10% open) |
| `sum(giants)`, without | ±20%, 98.8%, 1.7× (1% open) | ±9%, 97.8%, 1.1× | ±5%, 96.2%, 1.0× |
| `avg(weibull)` | ±41%, 94.4% (99% open) | ±18%, 98.6% (19% open) | ±8%, 97.6%, 1.7× |
| `avg(beta)` | ±11%, 98.6% (79% open) | ±5%, 97.8%, 1.2× | ±2%, 95.2%, 1.0× |
| `avg(whales)` | ±29%, 99.2% (91% open) | ±26%, 99.0% (4% open) | ±27%, 98.6% (17% open) |
| `avg(giants)`, with them | ±85%, 97.0% (42% open) | ±85%, 95.0% (2% open) | ±85%, 97.0% (10% open) |
| `avg(giants)`, without | ±6%, 99.0% (48% open) | ±3%, 96.5%, 1.0× | ±1%, 97.2%, 1.0× |
| `sum(beta) / count(*)` | ±11%, 99.8% (6% open) | ±5%, 99.2%, 1.5× | ±2%, 95.6%, 1.1× |
| `sum(weibull) / sum(beta)` | ±41%, 100.0% (76% open) | ±19%, 99.8% (17% open) | ±8%, 98.2% |
| `sum(whales) / sum(lomax)` | ±65%, 99.2% (12% open) | ±36%, 99.4% (4% open) | ±32%, 98.6% (17% open) |
| `sum(giants) / count(*)`, with them | ±85%, 97.0% (1% open) | ±85%, 94.0% (2% open) | ±85%, 98.0% (10% open) |

## Limits, and tails at a watermark

A decision on `max(ts)` needs the other end of what the table may hold. And the price above proved too high: with a tail at no watermark, a bound was 55.8 million for a sum of 1,050 million.

| way to keep a column's ends | verdict |
| --- | --- |
| the tail's own rows, for times too | A draw by size says nothing of times, which are all of one size, nor of the low end. |
| the few highest and lowest rows | Each append enters and evicts one. Expiry empties the low end at once, whatever the number. |
| a minimum and maximum in the tablet's stored state | No first scan for new data, but a new format, work on the loop for every table, and it could never narrow. |
| **two values that only move outward, each with the key hash of a row that has it** | Two comparisons a write, off the loop. It holds at every timestamp since the scan, so it needs no history. |

When the row at an end goes, the limits are still right, and the next request starts a new scan. The old one is followed for ten seconds more, for the watermarks before the new one. Such scans take at most a
twentieth of one thread for each table, so a column whose oldest row is always being replaced does not keep a server scanning.

Checking a tail against every watermark would have opened every bound of a small table under updates, since each of its rows is kept for certain. So removed rows are kept with their time, in a priority sample of their
own. That meets the objection above: they raise only their own threshold. The gateway takes the rows that existed at the watermark.

A strict check also makes each gap cost an answer. A split is the commonest gap, at the end of an append-only table, so its child inherits the parent's watcher and both report the one scan. A new leader still scans,
and a query that needs limits waits for that, up to 15 s. Passing the summary on at a handover was not built.

Rounds used to ask every tablet server, from a list of all nodes. They now ask those that led in the last round, and look up only the keys that were missing. Pausing a server that holds none of the table had
taken a query from 0.2 to 1.2 s. Now the slowest took 0.09 s.

On 4 cores of their own, shared by all ten nodes, with 4 million rows of four columns in six tablets, single runs:

| | |
| --- | --- |
| the first query for "the last seven days", which asks for limits, and ten later ones | 1.8 s; 0.05 to 0.06 s |
| in another run, the first bound of a sum, and ten later ones | 3.0 s; 0.05 to 0.13 s |
| the scans, in the two runs | 0.9 and 1.0 µs of CPU a row |
| tablet servers' CPU for each inserted row, twice without following and twice with | 21.4 and 17.0 µs; 18.0 and 17.8 µs. In the other run 19.1 and 18.6; 20.7 and 18.3. |

A server scans two tablets at once. So by extrapolation the first query is refused, rather than kept waiting, from about 30 million rows a server, and is answered when it is asked again after the scan.

## What is left

A group can still miss if its outliers are too many for the tail to hold, too few in it for the tail to draw one, and far above
its share. That takes more than about 4,000 outliers and groups of under a thousandth of them. A hidden kind of outlier, as in
`length(body)`, opens the side. A sample whose rows are drawn by size would cure both, and narrow the estimate too.
