# Judging by cell, and the rate `best`

**The problem.** `auto` refused 70 of the hundred questions, and about 50 of those had a useful answer at a fixed 10%. One rough cell vetoed its panel: the mean of the minute that had just begun failed the whole series.
In Superset, one filter turned nine of twelve charts into errors. A chart shows no notice and sends no `SET`, so a remedy had to be in the cells or in the database's name.

**The rule.** Smaller samples and the source are tried as before. Only the last resort changed: a cell that misses its limit is NULL, and the query is refused only if little is left or the choice of rows is in doubt.
`best` differs from `auto` there alone, with a limit of 25% by a figure's own size.

## What each step gains

The hundred questions on a million pages, with large scans refused. Cells give useful and far-off answers. These are counts, so the machine's load does not enter them.

| step | draw 1: `auto` | `best` | draw 2: `auto` | `best` |
| --- | --- | --- | --- | --- |
| 255f98a1 | 29; 1 | | 30; 0 | |
| by cell | 31; 1 | 52; 2 | 32; 0 | 54; 1 |
| and [intervals from halves](intervals-from-halves.md) | 31; 1 | 58; 2 | 32; 0 | 60; 2 |
| and no test of the median under `best` | | 58; 2 | | 61; 2 |

| draws | `auto`: useful; far off; refused | `best` | figures that miss their limit | intervals that hold at 10% |
| --- | --- | --- | --- | --- |
| six, on a draft of cb8e58fa | 31.5; 0.3; 68.2 | 60.0; 1.3; 38.7 | 0.1% of 1,775; 0.1% of 3,549 | 96.5% of 6,508 |
| five of them, on fa931733 | 31.8; 0.2; 68.0 | 60.8; 1.0; 38.2 | 0.1% of 1,482; 0.1% of 2,965 | 96.4% of 5,415 |

The draft still tested the median under `best`, and gave 60.4 on those five. The fifth draw, which was its worst with 58 and 3, was not run again. Before, `auto` had 29.2 and 0.3.
These are the questions that the design was made for. No unseen set has been asked.

**The roofline.** The samples at a fixed 10% have 70.7 useful answers, and the source adds seven look-ups, so no judge gives more than about 78. The rest of the gap to 60 is answers that were right by luck: their intervals are wide or missing, and their likes are among the 17.7 that are far off.

**`auto` misses 35, and its rule cannot reach that.** An answer is useful only if most of each column is shown, and a mean or a percentile is within 5% only with some thousand sampled rows. Most breakdowns have fewer than that in most groups, so blanking leaves too little.
With the two tests below on sums and picks switched off, three draws gave 32, 32 and 33, against 31, 32 and 32. What stands in the way is the size of the sample, not the judge.

## What counts as too little

| test | why | cost |
| --- | --- | --- |
| More than half of a column's figures are left, in the first 20 rows or in all | Without it, 31.5% of the gate's rough panels are far off. The first rows serve a breakdown with a long tail, and all the rows a series that Superset sorts by its noisy metric. | It refuses a row of four figures of which one is too rough. |
| Of totals, half of the sum is left | Small counts pass by the size of the large ones, so the large ones fail first. A pie without its largest slice is wrong, not rough. | With the next line, 0.7 questions under `auto` |
| A figure that picks rows is blank in at most a fifth, and a hidden one in none | A blank marks a row that may not belong. Nothing marks one for a hidden figure. | |
| Under `auto`, the larger figures' median error is within five times `max_error` | It is the old rule. | |

**Wrong guess.** `best` kept the last test at first, for fear of far-off answers. It refused a pie of statuses whose first slice was within 10%, since the thin slices were noise, though each was within 5% of the first. Without it three draws had no more far-off answers, and one more useful.

## Choices

| question | options | chosen |
| --- | --- | --- |
| Where are cells blanked? | In the plan, by a `CASE` on each gauge; or in the computed rows | The rows. The allowance needs the whole column first, and the rows are all in memory to be judged anyway. |
| Which cells show a figure? | Thread the columns through every case of `AddGauges`; or trace each column back afterwards | Tracing, by one walk that also finds conditions and top lists. A first cut gave `lag(x)` the figure of `x`, and so blanked both in both rows. |
| Are a blank's bounds blank? | | No. They are still true, and `minitable_error` says why the cell is empty. |
| Saved results | Blank them too; or all or nothing | All or nothing, at `max_error`. A NULL in a table would read back as a fact. |
| A table with samples of rows and by site | Take the first form that is good enough; or the least rough | The least rough, remembered for a minute. The first could be within 24% where the second meets 5%. A new rough panel there runs once more. |

**Found on the way.** A figure that is shown without its group is compared between halves of the sample, and its hidden margin was compared too. Margins grow in a half by design, so at 20% such a tile was refused as biased.

## The gate

It now asks `best` too, and plants six more eased judges. Two of those at first "failed" only a floor on useful panels, which the real judge failed as well: the floor of 50% had been written before the questions were counted, and half of them are meant to be refused.
The floor stayed, six ordinary panels were added, and each eased judge must now break the limit that it names. Both then passed the gate, until each got a question with enough wrong cells to move a share of a thousand figures.
A blank no longer counts as a figure that misses its limit. It still counts as an error where an answer's use is judged.

| cases, at 43355bda | `auto`, 24 draws | `best`, 24 draws |
| --- | --- | --- |
| panels: useful; far off | 40.8%; none | 54.3%; 1.7% |
| figures that miss their limit | 0.2% of 2,094 | 0.3% of 7,844 |

| planted under `best`, 3 draws | breaks |
| --- | --- |
| a limit of 100% | 13.4% of the figures miss |
| rough cells are shown | 3.5% miss |
| any few cells will do | 31.5% of the panels are far off |

## Superset's charts

The queries that Superset sent for twelve charts, at c3f01f4a on the first draw, whose pages span 181 days. A filter that leaves a tenth gives the 10,000 sampled rows that 0.5% of 20 million pages would.

| filter leaves | of the eight different charts that estimate, drawn | refused |
| --- | --- | --- |
| all | 6. The daily 95th percentile has 69 of 181 points blank. | the daily rate of errors; bytes by type |
| a tenth | 4 | those, the percentile, and the daily counts of five languages |
| 0.5% | 2 | all but the two tiles. This was before the test of the median went |

So the aim that all nine are drawn under such a filter is **missed** on this crawl. A day then has about 55 sampled rows, which give no rate of 3% and no 95th percentile, and bytes have a heavy tail. `ChartsTest` draws them all, on three days and lighter tails. Superset itself was not run.
The lists and the maximum were refused. A list with a large `LIMIT` can fail with `54000` after it has begun to scan, and not with `0A000`.

## Dashboards

`bench/dashboards` ran `seventh-corpus` once each at 43355bda, with a million sampled rows and 60 analysts, for a minute after one of warm-up. The machine was crowded, so only counts are given, and the answers were not checked. A rate of 97.5% has about the noise of 1% of a table that is 40 times larger, but as few rows in a thin group.

| samples | rate | refused, of about 600 panels | missed |
| --- | --- | --- | --- |
| 1%, 0.1% and 0.01% | `best` | 74% | none |
| 97.5% | `auto` | 65% | none |
| 97.5% | `best` | 50% | none |

So dashboards under `best` **miss** the limit of 5% by far at this size, and their ages and times were not measured. Of the 299 refusals in the last line, 137 had no bound, 96 were too rough, and 66 were lists, extremes, joins or biased.
Those without a bound are eleven panels, several of which add up stored amounts where no tail can be followed. They were not traced one by one, and one is a running share of counts that halves should serve. That is the next thing to look at.
