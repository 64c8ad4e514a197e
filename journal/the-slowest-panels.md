# The slowest panels

## The problem

A dashboard waits for its slowest panel, refused or not. On `bench/fifth-corpus` its p99 was 4 to 5 s at full size, against a target of 250 ms. Timing each panel, refusals included, showed that two of them made
the 13 slowest of 100 dashboards. On `sixth-corpus`, two others made 14 of the slowest 15. All four have a group for each account or path.

## Method

10 million sampled rows on two shards, with heaps of 3 GB, and the whole cluster on 8 quiet cores of an AMD EPYC virtual machine. Each panel has its longest window. A *first* run has a condition that is always true and that nobody has
used before, and a *repeat* moves the window by a minute. Times are milliseconds at the client, in JVMs about a minute old. **Single changes ran one after the other, not alternately,** mostly with one to four asks, so only large ratios count.
The oldest ran on ZGC, and the others on G1. Nothing ran at full size. On 400,000 changing rows, PostgreSQL confirmed 30 of 30 answers of the fifth corpus and 32 of 32 of the sixth.

## What each change gained

Each row compares a version with the one before it. The panels without a name are from 39 more queries that were written on the sixth corpus's tables to look for cliffs, over 30 days.

| change | panel | first | repeat |
| --- | --- | --- | --- |
| A sample's own groups are joined at the gateway | `revenue_by_services_used` | 2,019 → 690 to 1,140 | 993 → 69 to 129, and later about 30 |
| Distinct counts of many groups are merged on several cores; a final step's aggregates share their members, and take a word a group | the same | → 520 to 660, and about 1,000 in a younger JVM | no gain |
| Rounds within partitions | `hottest_uncached_paths` | 1,385 → 270 to 450 | 75 to 154. Before, 926 once its result had been evicted |
| Shards remember each partition's leaders and tell partitions by their codes; an index of cells that mostly misses is given up | the same | → 244, 313 | → 39 to 99 |
| A spot check for thin groups | `returning_viewers` | 1,094 → 92 to 155 | 485, 754 → 37 to 158 |
| | `account_value_deciles` | 610 → 61 to 187 | 324, 387 → 27 to 100 |
| It covers shared reads, and joins | a funnel of accounts | 1,332, 1,928 → 96, 140 | |
| | genres for each account | 4,263, 5,647 → 110, 632 | |
| A probe's variants run side by side | the first 100 accounts' share, with equal answers | 1,551 to 2,162 → 1,167 to 1,356 | 1,311 to 1,465 → 770 to 837 |

Not timed by themselves: ranks within partitions read their later keys only for contenders (sorting every name had been 38% of that gateway's profile), sharing a subquery's read with a riskier one, the fallback from a large side to groups,
the second stage of picks, and 16 threads for a merge instead of 8.

All together, 8ddfd5cc ran before and after the last version, both on G1 and without churn. These are each cluster's third asks, so its code is colder than above. The answers and the reasons for refusals were equal.

| panel | first: old; new; old | repeat |
| --- | --- | --- |
| `revenue_by_services_used` | 1,724; 1,140; 1,848 | 950; 188; 918 |
| `hottest_uncached_paths` | 1,083; 228; 1,058 | 1,088; 75; 1,003 |
| `returning_viewers` | 1,930; 321; 2,105 | 1,672; 105; 2,309 |
| `account_value_deciles` | 565; 231; 771 | 393; 77; 113 |

With 100 simulated analysts on the largest sample, at about twice their usual pace, these were the times of 100 dashboards. The later runs had churn, and the earlier had none.

| corpus | median | 90th | 97th | worst |
| --- | --- | --- | --- | --- |
| fifth | 95 → 120 | 1,110 → 292 | 1,602 → 720 | 2,099 → 864 |
| sixth, for the spot check alone | 87 → 90 | 496 → 164 | 980 → 214 | 1,119 → 446 |

**So the target is still missed,** at a quarter of the size.

## Refusing early

Retention, funnels and deciles of users are refused if over 5% of the sampled rows lie in groups of fewer than ten. That was found out after millions of groups had been fetched. An earlier verdict must not refuse what the probe would pass.
Only the last option was built.

| option | why not, or why |
| --- | --- |
| Remember the refusal | It helps no first run, and goes on refusing after the data has changed. |
| Ask a sample of a tenth | A row of a group of ten is alone there 39% of the time, so only extreme cases are proved. |
| Count a slice of the groups, by their keys' hash | It needs a hash of every type on which all shards and DuckDB agree. |
| **Pick rows at random, and count just their groups** | The number of picks in thin groups is hypergeometric whatever the data. Both rounds are fragments that shards already run and keep. |

By Chernoff's bound, 108 thin picks of 1,000 disprove 5% at odds of 10¹² to 1, and about 670 of 10,000 do. A query makes at most four such tests. Between 5% and 6.7% all the groups are fetched, as before.
The cost is that a panel which passes pays for a filtered scan at its first run. And where several checks would refuse, the message may now be this one's.

## Wrong guesses

- **That the join to a sample's own groups had been mended.** `EXPLAIN` showed two reads of groups. But it runs no surveys. Once a survey had found few services, a refusal left the plan, and the join became a side again:
  25,000 accounts, boxed for nine variants at each refresh. The choice is now a rule: group first if that makes no more groups than the other input has anyway.
- **That rounds within partitions do not pay,** as [an earlier try](repeats-that-scanned.md#what-failed) concluded. There, one doubtful partition had all the groups fetched. Now only that partition is, and reads of up to 160,000 groups take no rounds.
- **That a thread's own figures cost too much** unless there are four pairs for each. So distinct counts by account were merged on one core, which was 41% of the gateway's profile.

## The distance from the roofline, and what is left

A group or a counted value should cost about one cache miss on each side, or 10 to 100 ns.

| kind | time | why |
| --- | --- | --- |
| a first distinct count of millions of values (`daily_viewers`) | 330 to 510 | Unchanged, at about 100 ns a row on the shards and 60 on the gateway. Hashing is at most a third of either, and packing most of the rest. |
| a top list of accounts, with a maximum | 630 to 1,170 | Shards outgrow their memory for groups late in the scan, and start again in partitions. |
| two levels over all accounts, where no check of filling refuses | 850 to 1,400 | The profile is flat. Such a final step is too large to keep in these heaps, so a repeat builds it again. Side by side, it takes about a sixth more CPU at first. |
| `ntile` of rows; `avg() OVER` of rows | 1,300; about 5,000 | Every row is fetched. |
| rows divided by their group's mean, for 25,000 groups | 5,400 to 6,400 | The side differs in every variant and at each refresh. |
| a rolling distinct count, joined to a series | over 8,000 | The gateway joins a group for each account and day. Counting each pair into several windows there would avoid that. |
