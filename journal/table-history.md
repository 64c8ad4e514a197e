# Keeping a table's history

## The problem

Rows are replaced in place, and samples keep two minutes. A model's trial as an analyst ranked "no yesterday" first among what was missing. It had copied a sample twice into a table keyed by `(day, url)`, sampled that by `url`,
and got scaled trends. But under `auto` the same chart gave 1,048 for a language with about 100,000 pages, since the copy was taken for the source.

One time has 40 million rows at the customer's size, so no step may hold a time in memory, or in one commit.

## Options

These were compared by argument. Only the chosen ones were built.

| where the rows come from | verdict |
| --- | --- |
| A query of the live sample | It loads the servers whose age must not rise, decodes and encodes every value, and spools 8 GB on a gateway. It needs a ready sample, so `drop_sample` or emptied sample servers would cost a day. |
| **Pins on the tablets, scanned by hash** | A pin lasts as long as it is renewed, so the retention does not matter. Cells are copied as bytes. Up to 1.56% it reads only the smallest stratum. It cost two fields of `ScanRequest`. |

| what makes a time visible | verdict |
| --- | --- |
| One atomic commit | Its keys must fit in the tablets' memory, and so must those of the delete. |
| A table for each time | 90 sets of tablets and shards, and a union in every plan. |
| A marker row in a second table | Backups and `read_at` would be right for free. But every query becomes a join, which the estimator has to see through in self-joins, and a restore of one table needs two. |
| A list in the catalog, and `as_of IN (…)` | Each new time changes every panel's shape, so all results are computed again, over 3.6 billion rows. |
| **That list, and a range less its gaps** | The range's ends are a moving window to the code that keeps panels' results. It is safe only because a copy's `as_of` is recorded before it writes a row, so the pin comes before the claim. |

| who runs it | verdict |
| --- | --- |
| A `BackupJob` of a new kind | Its record would lie apart from the catalog, and the step that shows a time has to be in the catalog. Its locations, chains and listings would each need an exception. |
| **Any gateway, by compare-and-set on the table's record** | As with key checks. A dead gateway's copy starts over with a later `as_of`. Taking its pins over would save at most one copy's work, and needs a plan that has no place in the catalog. |

The table's own `ttl` could not expire times: nothing but timing would put its deletes after the hiding. The gateway erases the rows once the watermark has passed the command that hid the time.

## When a time expires

By age alone, one leap of the clock would erase every time, and so would the first turn after restoring an old backup. A time therefore also needs `keep / every` successors. After an outage the history reaches further back than `keep`, and holds no more times than before.

## Estimates

| first attempt | what was wrong | now |
| --- | --- | --- |
| It is a sample by site, so all the rules for sites apply. | Those allow for a site of any size: totals were NULL without bounds, and a count of few rows was refused. | A key has at most one row a time, so those rules are skipped. |
| `GROUP BY as_of` has bounds. | `GROUP BY as_of::date`, which is what tools send, had none, and counted distinct keys on the side. Nor had `as_of = (SELECT max(as_of) …)`. | The query's expressions are tried on the kept times. `to_char` is not computed in Java, and still has no bounds. |
| Sums have tails. | The history's tablets would report the sample's own largest values as the source's, and its `max` as exact. With tails off, `auto` and `best` refused every sum and mean. | The source's limits are recorded with each time. |

Limits are a coarser allowance than a tail: every group allows for a few rows at the table's largest value. Keeping each time's tail would need a second store for weighted rows.

## Figures

`bench/history` runs three tablet servers and two sample servers on one machine, beside a writer of about 1,000 rows a second and an analyst of the live sample. Each line is one run, and each time was compared with the live sample at its watermark.
The first two had 32 cores, at 7e77b468. In the second the virtual cores waited 175 s for their host, in 1,700 s of work. The third had 10 cores. All copied at `32MB`.

| table, and rows a time | first time; later ones | trend after a new time; again | join of two times | live age p50, p99: calm; copying; copying and expiring |
| --- | --- | --- | --- | --- |
| 100,000; 1,010 | 1.4; 0.3 to 1.4 s | 55 to 79 ms; 12 to 16 ms | 0.2, 0.03 s | 16, 29; 16, 36; 12, 26 ms |
| 10 million; 998,224 | 22; 19 to 20 s | 45 to 76 ms; 11 to 27 ms | 5.1, 3.2 s | 13, 23; 20, 55; 40, 122 ms |
| 2 million; 399,345, in batches of 100 | 11; 7.8 to 9.3 s | 52 to 64 ms; 8 to 11 ms | 2.0, 1.2 s | 15, 24; 19, 44; 19, 46 ms |

A trend's very first run took 0.1 to 0.3 s. A later time waits up to 0.5 s for its gateway to look, and is otherwise bound by the pace: 50,000 rows a second.

**At that pace a copy does raise the live samples' age,** by 20 to 30 ms at p99, and the writer's median doubles. We guessed that the size of log entries was the cause: pages had 1,000 rows, and the tablets' own sweep deletes up to 2,000 at once.
The third line writes and erases 100 rows at a time, under one pace. It suggests that this helps expiry much and copies little, but the old code was not run at that size on those cores.
So the default pace is now `8MB`, at which 40 million narrow rows take about an hour, and as long again to expire. That pace was not timed.

## What went wrong

- A `REPEATABLE READ` block rebuilt each table's binding, and dropped the mark that it is a history. It was then read as the source, unscaled, and nothing refused writes. Trying each kind of statement by hand found it, minutes after the tests had passed. Reads and writes now also check the catalog.
- The history of a table without a key has its hidden column second in the key, which broke `pg_index` for every table.
- A history that resumed took a time at once, also in a period that had one, so a count for that day doubled. A tester (a model) found it. The tests had used just that to get their times, and now choose an `every` whose second period has just begun.

## Evidence

`TableHistoryTest` compares each time, row by row and figure by figure, with the live sample under `read_at`. It also has a kill of every node with emptied sample servers, both kinds of restore, and gateways killed in mid-copy.
`KeptSampleTest` runs the controllers' rules, pins and shards under the simulator's faults, with a copier of its own, since the gateway's blocks. Twenty seeds passed. Two planted bugs each failed the first seed: no gaps in the range, and a time seen from its `as_of`.

## A time that loses rows

A force of a history's tablet could take part of a kept time, which was then scaled as if it were whole. So could a rollback, and a backup carried the damage along.

| option | verdict |
| --- | --- |
| The force's command marks the times that overlap its keys | It misses rollbacks, which have no command: shards see the fork, rebuild and serve before the controllers hear. It would also hide whole times, since the survivor's last timestamp does not tell what it lacks. |
| Mark them when a loss is listed | The same race, and a loss that no node remembers is never listed. |
| Count once after each rebuild, and record the result | A shard that is rebuilt after a fork keeps its bands' ids, so nothing in the catalog or an answer tells of it. One false count would hide a time for good. |
| **Count the times' rows with each answer** | Chosen. A time's rows never change, and the record has their number, so the count is the definition of whole. It needs no field or command, and no knowledge of the cause. |

The count is a panel like any other, so shards keep its result. It runs after the query and at a later watermark, since a long join may outlast the retention and lost rows do not return. The gateway guesses the lost times from its last count, so only the first query after a loss runs twice.
`minitable.history_times` and the audit use the same count. It costs each query of a history one more round to the shards, and a first query at a small rate reads `as_of` in the largest sample.
In one run of `bench/history --rows 2000000 --pace 32MB` on 8 cores (33bde9ad), a trend took 76 to 105 ms after a new time and 23 to 32 ms again. The run above had 52 to 64 and 8 to 11, but on 10 cores, and with a calm age p99 of 24 ms for 78. So the count's own share is not known.

`TableHistoryTest` forces a tablet in the middle of a time and restores a backup of that, and rolls the tablet servers back to the middle of a copy.

## What stands in the way

- A figure over rows of several times, such as a weekly mean, has no bounds but those that `best` takes from halves.
- A join of two times runs on the gateway, like any join of two samples' rows.
- One gateway copies a time, into one tablet at a time.
