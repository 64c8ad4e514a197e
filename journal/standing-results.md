# Standing results

Versions have since been [named by their watermarks](differences.md), in place of the stamps and lineages below.

## The problem

A shard refreshed a panel from its changes, and then sent all its groups again, a boxed row at a time, for the gateway to merge anew. On 4 million rows
`top_titles_by_country` brought 61,000 rows at each repeat, and a distinct count brought every value. A percentile's second round named stretches that
moved, so it was often scanned. The gateways used more CPU than the sample servers.

## Who remembers what

| option | why not, or why |
| --- | --- |
| A shard keeps each gateway's last answer, and sends the difference | Thirty-six copies of every shape. Not built. |
| A shard keeps nothing, and aggregates the rows between the gateway's watermark and the new one | It would survive failovers and splits. But each gateway pays for the same rows, the first ask of each scans, and a lost maximum needs a second protocol. Not built. |
| **Each kept group has the stamp of its last change, and a request names the stamp that it has** | Four bytes a group, and nothing for a gateway. |

A stamp counts changes of the kept groups, not time. So a moved window and an older watermark are just more changes, and needed no code.
A version also names its *lineage*, a random number for each scan's groups. The gateway's idea of a shape therefore only finds a copy. If it is wrong, or the
replica is another, or the reply was lost, the answer is whole or repeats some changes.

Noria keeps partial state that can be evicted and rebuilt on demand. We read only abstracts and summaries of it, and took that much. It pushes writes through
its graph, where we pull: a panel is asked once a minute, and its rows change thousands of times in between.

The gateway keeps each shard's totals apart and merges a changed row again, since a maximum or a sum of floats cannot be subtracted. It does not keep counted
values apart, which would take twenty times the memory on twenty shards. Those come as a log of rows added and removed, and one whole answer makes all the
shards send theirs. A reader borrows the arrays. An update that finds readers copies the value columns first, and otherwise writes in place.

## What is sent

Counts in one process: a million rows on 20 shards, 750,000 in the window. Before the repeat, 3,000 keys change and the window moves by a minute.
Each repeat read about 5,200 rows and scanned nothing. Without a standing result, every repeat sends what the first ask does.

| panel | first ask: requests; kB | repeat | kept on the gateway, kB |
| --- | --- | --- | ---: |
| a count by hour and kind | 20; 33 | 20; 11 | 107 |
| sums by host, 301,000 groups on the shards | 20; 4,763 | 20; 38 | 31,980 |
| distinct uuids by kind | 20; 4,491 | 20; 32 | 24,542 |
| distinct ids out of 400,000 | 20; 1,561 | 20; 18 | 432 |
| a percentile of floats in two groups | 40; 359 | 20; 49 | 398 |

## Times

Milliseconds at the client on `bench/third-corpus`, 4 million rows in two shards under churn, with the whole cluster on four quiet cores. Each figure is
the median of three to five asks in one run, with young JVMs. The runs were not alternated, the shards' executor changed between them too, and the later one gave
shards 900 MB for kept groups instead of 256. So only large differences count, and they are not this change's alone. The final step was still the boxed one.

| panel | new: de489e6b; 4e12c85b | repeated |
| --- | --- | --- |
| `active_viewers` | 224; 267 | 323; 43 |
| `title_leaderboard` | 129; 167 | 150; 41 |
| distinct viewers by week | 248; 440 | 441; 26 |
| two percentiles of a float by platform | 160; 358 | 207; 26 |
| the top viewers by a sum | 391; 462 | 427; 39 |
| `top_titles_by_country` | 251; 433 | 392; 358 |
| `viewing_days` | 963; 1,459 | 1,156; 1,250 |

**New panels became slower.** A gateway now builds something that can be updated, on one thread, where it used to count in parallel and throw the tables away.
The last two rows gained nothing, since their time is in the final step.

The gain by itself comes from three such runs of 043da1d9: on, with `gateway.standing_memory=0`, and on again. That build has the final step on columns and the
byte counts below. With nothing standing, the final step can keep nothing either, and the rounds are searched anew. These answers were not checked.

| panel | new: on; off; on | repeated | shards' CPU for a repeat |
| --- | --- | --- | --- |
| `active_viewers` | 201; 203; 250 | 31; 94; 37 | 8; 25; 10 |
| `title_leaderboard` | 149; 398; 212 | 43; 147; 42 | 12; 24; 12 |
| distinct viewers by week | 226; 258; 194 | 26; 107; 29 | 8; 35; 8 |
| two percentiles of a float by platform | 434; 483; 387 | 21; 104; 30 | 9; 28; 11 |
| `top_titles_by_country` | 297; 518; 276 | 48; 155; 63 | 12; 43; 11 |
| `viewing_days` | 429; 563; 438 | 60; 339; 69 | 14; 33; 16 |
| `HAVING avg(…)` over 236,000 groups | 1,144; 1,538; 974 | 59; 361; 61 | 12; 105; 9 |
| a top list by an average over two keys, in rounds | 906; 956; 878 | 113; 133; 158 | 64; 63; 75 |

With them on, the young gateways used 15 to 94 ms of CPU for a repeat, so the target of 4 ms is not shown here. New percentiles of floats are still about 2.5 times slower than they were. Each group is sent the values of all the groups' stretches.

## Distinct counts and quantiles

One core among busy ones, CPU ns for each of 3 million random values in ten groups, the best of six:

| structure | ns | bytes |
| --- | ---: | ---: |
| a hash table that grows | 184 | 31 |
| sized from the answer's header, with a cheaper hash, and with a batch's slots loaded side by side | 75 | 24 |
| values in order, in a B-tree of two levels (commit 10c2e38e) | 873 | 20 |
| values in unordered pieces, cut only around the ranks that are asked for | 34 | 16 |

**A wrong guess** was that a tree's first build would cost 100 to 150 ns a value. Every insert missed the cache twice. We guessed next that the `CASE` which lumps
the values outside the stretches was the shards' cost. The profile did not show it, and showed their arrays of counts instead, at four bytes for each number of an id's
range. Those now take one byte, with carries apart, and the gateway uses the same for ids: 1.1 bytes for each number of the range in the first table.

The roofline of a hashed value is one overlapped cache miss, about 10 ns, so we are seven times off. Cutting the values by hash first, as the old merge did, is the next step.

## What remains of the rounds

Shipping all the groups of a top list would be 4.8 MB above, against 31 kB for its round, and hopeless for 20 million. So the rounds stay, for first builds.

| read | now |
| --- | --- |
| a top list with few groups | The first round carries a limit, and a shard under it sends all its groups. No scan is spent on finding out. |
| with many | The rounds. A shard remembers twice the leaders and ranks only those and the changed groups: 10,000 instead of 309,000 in the setting above, and 17,000 instead of 1,457,000 for a nearly unique key. |
| with dear rounds | All the groups, up to twenty for each row that the rounds fetched. |
| a top list with distinct counts | The named groups stay named, with runners-up, since each new list is a scan. |
| quantiles | The stretches stay, with a margin. Values outside count as one for each gap, so ranks stay exact until one falls into a gap. |

**Another wrong guess:** at first, dear rounds gave way to as many groups as the cache could hold. A top list by an average over title and network then took 4.6 s a
repeat instead of 0.6, apparently because it was built and evicted in turn. Hence the limit in the third row.

## Plans

Of 50 queries written to provoke the planner, 22 fetched every sampled row, and scalar subqueries were read up to four times. Reads of the same groups are now shared.
A sample is grouped before a join that cannot run on the shards, by what the conditions compute from it, which covers calendars and correlated subqueries in one rule.
That computes aggregates of rows that match nothing, so an error in a value falls back on the plain plan. None of this was timed.

Writing `avg(x) OVER (PARTITION BY k)` as a join was built and dropped: the estimates put their checks between the window and its uses, and those must run on the gateway.

## Not done

- A split or a failover costs a scan and a whole answer. With counted values, all the other shards send theirs too.
- A top list with many groups still sends 200 boxed rows from each shard at each repeat. A round that names other keys than last time tests every group's key,
  and with several keys it names their product: 44,000 rows in the case above.
- A distinct count in hash parts has 28 columns for each row, which makes `viewing_days` large.
- Windows over rows under an aggregate, `rank() <= k` of rows, a distinct count above a range join, and joins of two samples fetch every row.

## How we know that it is exact

`StandingResultsTest` compares generated panels with scans that rank and count in SQL, through churn, older watermarks, splits, failovers, restarts, evictions, new columns,
reloads, lost replies and cancels. No answer differs in 130 histories.
It found one real fault, when shards began to hold the extreme of an age as that of its time: the result moved with the present, and no group was stamped.
It catches these faults, planted on purpose: a shard's values replaced
alone, arrays written under a reader, and remembered leaders trusted without their bar.
