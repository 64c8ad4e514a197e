# `auto` and `best` on unseen questions, in Superset, and under dashboards

[Judging by cell](judging-by-cell.md) was measured only on the questions that it was made for. This is what three harder tests showed, and what was mended.

## A second hundred questions

A model wrote [them](../bench/questions/second-questions.sql) from the manual and the schema, before it had seen the estimators or the first hundred. It had read the generator, for the spelling of values,
and the twelve charts below. They were committed before their first run, and none has changed since. Each line is one draw at d74b7a4f, with large scans refused. Cells give useful and far-off answers.

| questions | pages | `auto` | `best` | a fixed 10% | figures that miss their limit: `auto`; `best` | intervals that hold |
| --- | --- | --- | --- | --- | --- | --- |
| second, first run | 1 million | 56; 0 | 87; 0 | 90; 8 | 1 of 236; 1 of 399 | 94.3% of 455 |
| second | 3 million | 69; 0 | 91; 0 | 93; 5 | 0 of 321; 0 of 437 | 96.3% of 461 |
| first | 3 million | 41; 0 | 71; 0 | 77; 12 | 2 of 427; 0 of 720 | 95.9% of 1,090 |

All meet the targets. But **the second hundred are easier**: a fixed 10% answers 90 of them, and 71 of the first. They have fewer thin groups and joins. So they show that nothing far off gets through on new shapes, and not that `auto` has improved.
Two of the first run's refusals under `auto` came only from a scan for outliers that had not ended, on a crowded machine.

On a million pages, `auto` still misses 35 on the first hundred. Of its 68 refusals on one earlier draw, 43 have an interval, and it is wider than 5%. Eleven are lists, extremes, joins or picks that no sample settles. Fourteen have no bound, mostly
for thin groups, and about five of those want halves, which see no outlier. Only a larger sample or a weaker promise closes that gap.

## Superset

`bench/superset/run` loads 20 million pages with samples of 10%, 1% and 0.1%, builds the twelve charts in Superset 4.1.2, and opens them in Chromium on `minitable@best`. The data was fixed before the first run, at d74b7a4f.

| chart | no filter: rows; median error | one language in 200 |
| --- | --- | --- |
| pages | 1; 1.2% | 1; 2.2% |
| hosts | 1; 0.1% | 1; 0.2% |
| fetches a day, top five languages | 300; 3.9% | 60; 3.8%, of which one misses its limit |
| status | 9; 0.9% | 9; 3.1% |
| top hosts | 10; 0.7% | **refused**, at 32% |
| 5xx rate a day | 60; 3.2% | **refused** |
| bytes by type | **refused at the first load**, and drawn once the column was scanned | 6; 14% |
| 95th percentile a day | 60; 0.6% | **refused** |
| TLD by status | 72; 3.7% | 71 of 72; 18% |
| the maximum and the two lists | refused | refused |

No cell was blank. The filter listed all 18 languages, and a drill to a cell's detail showed 50 rows.

**With the filter only six of the nine draw, and no judge can mend that.** The sample then has 10,000 rows, and about 100 on most days. A day has 1.3 sampled errors, where a rate within 25% needs 80, and five rows beyond its 95th percentile.
The top hosts have 50 rows each. Showing these would be showing noise. The 5xx rate needs about 1.5 million rows that pass the filter. The same filter leaves 2 million in a sample of 400 million, which is the unfiltered column above.
What would draw them here is a second sample of the rare rows, by a condition.

Found on the way:

- **A list scanned the source for 10 s, in vain.** The histogram asks for any 50,000 rows. The sample had 63, so no scan could stop early, but a scan with a `LIMIT` is refused only once it has passed the limit on tablets. Now, if the upper bound of the matching rows
  is below the `LIMIT`, the query is judged as a whole scan, and refused at once.
- **The first load of a sum fails** until its column's outliers have been scanned. The refusal buried that in the middle of 60 words, and advised wider filters. It now says only that. The wait itself remains, and grows with the table.
  Scanning at `create_sample` would end it, but every write would then pay for every numeric column's tail. That was not built or measured.
- SQLAlchemy takes `best` for the host if the URL has no password.
- conda-forge's Superset needs four older packages to start. The script names them.

## Why dashboards are refused

Small samples hide the causes, since nearly everything is too rough. So the 123 panels of the fifth to seventh corpus were asked once on a million sampled rows, with a window of 30 days, steps of a week and each filter's commonest value. Shares are by the panels' weights, at d74b7a4f.

| cause | fifth | sixth | seventh | can it be mended? |
| --- | --- | --- | --- | --- |
| answered | 43% | 70% | 48% | |
| too rough | 34% | 9% | 26% | By more rows. But a distinct count of users needs a sample by user at any size. |
| no bound | 6% | 13% | 16% | In part, as below |
| a list or an extreme | 9% | 3% | 4% | No: exact or refused is the promise. Half are a `max(time)` or `max(ms)` beside other columns. |
| a pick, a join or an aggregate of groups that would be biased | 8% | 6% | 6% | No |

So **5% is out of reach** on these corpora. The last two lines alone are 9 to 17%, and the manual demands those refusals. A blank column in place of a refused `max` would count as far off in the gate, and was not tried.

| kind without a bound | cause | remedy |
| --- | --- | --- |
| an amount times a dimension's column | The tail was known on one side, so the rule for limits was skipped. But no survey can have two tables' columns. | Whatever tails cannot cover now falls to the limits. |
| the same with refunds | A product had limits only if both factors were positive. | One may be negative. |
| a sum against its `lag` | Halves may not serve stored amounts. | The rule for moving averages now serves `lag` and `lead`, also under `auto` and in `minitable_low`. A growth near zero is still too rough by its own size. |
| an amount by an array's elements, or of rows that an estimate picks | Halves see the repeats and the formula sees the outliers, but neither sees both. | Open: about one panel in 40. The wider of the two margins should do. |

These mends have tests and new cases in the gate, but the corpora were not asked again. By reading, halves could also stand in for such an amount's tail while its scan was awaited, which the manual rules out. They no longer can.

**Nothing was deleted.** The three rules that halves were meant to replace are all in 0.5.0's manual, and give bounds to `auto` and `minitable_low`, which halves do not serve. Of the module's growth from 16,936 to 18,855 lines, about 1,350 are the package `statistics`, which the older count left out.
A search found no unused method in it.

## What a dashboard costs under `best`

`seventh-corpus` ran on a million rows and six cores, with 40 analysts, on a draft of 65f59a5d. Its second minute had a dashboard p99 of 1.5 s, and the first 2.9 s. With 100 analysts, cold servers and moving tablets it collapsed: 47 s, and 40 misses.
Each ran once, with unchecked answers. The gateways were the limit, and planning was the largest part of their profile: at least a fifth, with most stacks cut short.

An analyst comes once a minute with filters of their own, so many panels are new. In one process, planning 75 panels took about 3 times as long under `best` as at a fixed rate, **for each rate that is tried**: the query is rewritten to learn its questions, and again with the findings.
A sum also has the shards compute nine aggregates more, so one panel had 42 where it had 7.

| change | gain, by itself |
| --- | --- |
| A walk of a tree no longer copies casts and aggregates, and with them every call above | Planning those panels allocates 332 MB, where it took 587. Its time did not change, on cores too crowded to tell. |
| A new panel starts at the least rate that its family's last four new members needed | One plan in place of one for each rate, by a test's count. Not timed. |

The unseen `grocery-sales` first ran under `best` with 20 million rows on overloaded cores, on a draft of 21f5daf2, so only its counts mean anything. Of 682 panels 88% were refused and 23 timed out. Two thirds of the refusals
awaited the scan for outliers, which had not ended after four minutes. Whether that was for want of CPU, or because tablets moved and merged, was [traced later](tails-before-the-first-panel.md): it was both.

**Not built:** skipping a rate because the last one's error was large. Small samples mostly give an infinite error, which predicts nothing, and a wrong skip costs ten times the scan to save one plan.
A repeated sum's cost against a fixed rate, 2.3 times, was not measured again.
