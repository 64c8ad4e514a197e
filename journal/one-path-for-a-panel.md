# One path for a panel, and what a repeat costs

## The problem

No method showed a query's steps. `ClusterQueryRunner` made a `QueryRun`, which called back into the runner for each step, and `AutomaticRate` did the same. Seven caches each
recognized a repeat, by a key of its own: plans, keys seen once, costs, families' costs, rates, the source's failures, and refusals on samples of rows.

And a repeated sum under `auto` cost the gateway 13 times what it did at a fixed rate. A profile at 8a8bca51 gave 25% to the survey, 21% to feeding the tail's rows, 20% to printing and parsing
its lists as JSON, and 17% to planning.

## The path

[The notes](../docs/internals/panels.md) have the result (ebf607b0). Calls now only go down. The two choices stay loops around the steps below them, because they judge by the answer.

| way to remember | verdict |
| --- | --- |
| One object a shape, keyed by the shape's tree | A query that never repeats would leave about 20 kB behind, where its costs take 400 bytes. |
| **One object a shape, keyed by its hash** | A plan inside it has its whole key, and is compared in full. All else only decides what is tried first, so a collision is harmless. |
| Families and similar shapes in caches of their own | They are panels of a wider scope in the same cache, so one limit bounds all. |
| The rows of `minitable.panels` in that object too | A tree's hash differs between processes, so gateways could not add their counts up. They count by the text without its constants. |

## A sum under `auto`

The plan held the tail's rows and the survey's numbers as constants. So it was never kept, and every refresh had a new final step to compile.

| option | verdict |
| --- | --- |
| Keep the whole plan, tail and all, for some seconds | An outlier that was just written would be missing from a bound at its own watermark. And an analyst refreshes once a minute, so it would hardly ever be used. |
| Keep it while the tail is unchanged | At 0.3% a minute, a tail of 4,096 rows changes every 2.5 s. The same objection. |
| Make the survey's numbers parameters | It saves planning. The survey's round trip to every shard stays, and the final step is still new each time. |
| **Split what is found into a summary, which the plan's key has, and rows, which are a read** | Chosen. |

That took five parts:

- **A steady summary.** The typical size is rounded up to an eighth of an octave. A survey replaces the last only once one of its numbers has moved by 1%, where its bins are 9% wide.
- **The survey is shared by all panels,** and run again when the tail changes, or after 5 s. The tail's rows are still exactly those of the watermark. Reads of the past and saved results remember nothing.
- **The tail applies its own filter,** as a shard does. Otherwise a panel's moving times are in its final step.
- **Lists of doubles are packed.** A relational form, which joins the tail's rows to the sample's extremes, would need no lists. It meant rewriting `FollowTails` and every bound that uses it, and was not tried.
- **One round trip.** The samples' readiness, each column's tail and the watermark were awaited in turn. Readiness is now assumed for a known panel, and the rest run side by side.

With five refreshes of each panel of the fifth to seventh corpus in one process, 91 of the 92 that were not refused on its tiny tables kept their plan under `auto`, and 86 their final step. Three of those hold the limits of a time,
and are planned anew while rows are appended.

### A wrong guess: the change, not the repeat

After the first four parts a series of means still cost 32 and 47 ms under updates, in two runs on three cores with a cold JVM. Each change to any server's tail had that server send all its 4,096 rows again, twice, and the gateway
decode 12,000. Now a server names the rows that the gateway has, by 8 bytes each, and a decoded row is used again.

Names need a threshold that stays the same, so I first rounded every threshold up. That left up to 4% fewer rows, and `IntervalCoverageTest` found one more cell cautious. Only what is sent is rounded now, and downwards, so
the gateway thins to exactly the rows that it had before.

### Measured

`bench/repeats.py` repeats a panel back to back, on a million rows in one shard, while 0.3% of them are updated a minute. The figure is the gateway's CPU for a panel without its compiler threads, as the median and range of the later rounds.

These two runs were on cores that other work crowded, one run each. They are not alike: the first had 4 rounds and its updates went through the same gateway, and the second had 36, and so a warmer JVM. Compare within a column.

| ms | before (ebf607b0) | after (2f3403df) |
| --- | --- | --- |
| sum, at 10% | 3.3 (3.1 to 3.5) | 2.1 (1.8 to 2.2) |
| sum, `auto` | 60 (53 to 67): 18 times | 4.8 (3.7 to 6.5): 2.3 times |
| sum in a moving window, at 10% | 4.2 (3.3 to 5.1) | 2.3 (2.1 to 2.5) |
| sum in a moving window, `auto` | 53 (52 to 55): 13 times | 5.4 (4.1 to 6.8): 2.3 times |

The aim was twice. What is left is the round to the tablets' leaders, making the gauged query again, a wider read and final step, and each change of the tail. The parts' gains were not timed apart.
A panel that comes once a minute nearly always finds its tail changed, and pays more than these.

## Parsing and binding stay

A repeat is still parsed and bound. In two profiles of a gateway over twenty shards of 20 million rows, before this work and without the merges of distinct counts (1,364 and 1,817 stacks):

| share, % | 300 analysts | 3,000 |
| --- | --: | --: |
| messages | 27 | 27 |
| the final step | 15 | 24 |
| merging the shards' changes | 12 | 20 |
| planning a shape that has no plan yet | 15 | 11 |
| parsing and binding | 6.5 | 6.5 |
| recognizing the repeat | 1.2 | 1.7 |
| other | 23 | 10 |

On one shard they are 11%, with the updates and both rates of the run above. A cache by text would save at most that, and nothing for tools that write times into the text, unless the binder were run on parameters and checked as the planner is. It was not built.
The planning is nearly all for filters that are no parameters: on a key's column, by a pattern, or on a column that comes through a subquery. In the third to sixth corpus that is 6 to 13 panels of about 40, each planned for the first two times that a value comes.

## The choice does not wait for a join's keys

For every new shape, `auto` first looked up the keys that the query's joins name, which is an exact query. On crowded tablet servers [those waited for a minute](automatic-rate.md#joins-that-name-keys). It now tests only the query's own conditions first,
and looks the others up once no sample will do. So a join that names few keys, and that a sample answers within `max_error`, now gets that estimate, where it got the exact figure.

The dashboards that showed the wait were not run again. A panel that no sample satisfies still asks the source, also under `best`, and one whose own keys may be few still has the source count them, for up to half of `max_staleness`.
