# Expiry and large deletes as one sweep

## The problem

A crawl's old month could not be removed. Nothing expired, and a `DELETE` first put every key into one gateway's spool, which ends near 160 million rows.
A rolling restart failed the statement, since its snapshot ended with the servers.

## How a row leaves

These were compared by argument.

| option | verdict |
| --- | --- |
| A compaction filter, or a filter at each read | Nearly free. But each replica would drop a row at its own time, and no change would reach the samples. |
| One log entry, "delete what is older than T" | Every replica would scan on its loop, and the entry's changes would have no bound. |
| An index by time | A second write and a read for every mutation, on the path that most lacks CPU. |
| A gateway that runs `DELETE` now and then | Some gateway has to own the schedule, and every key crosses it twice. |
| **The leader reads a page of rows, and logs conditional deletes** | Replicas, samples, pins and backups need to know nothing new. It costs a scan of the table in each `ttl_every`. |

Pages go in key order. The store keeps the sampled rows first, so in its own order the 1% sample would be empty when 1.6% of the work was done.

## Which time

A delete cannot be taken back, so late is cheap and early is a loss.

| the time that is trusted | rows expire early if |
| --- | --- |
| The leader's date | one machine's date is wrong |
| The cluster's clock | the controllers once started with wrong dates. That clock never goes back. |
| The earlier of the two | all dates are wrong, as with a bad time server, or on one machine |
| **The earlier of the two, with each leap of the clock believed only at ten times real speed** | the same, but only by nine times as long as the fault has lasted |

A true stop of the controllers looks like a leap, so expiry then lags for a ninth as long. The factor is a guess between two harms: at 2, a laptop that was off
for the weekend would lag for two days. The doubt is in the tablet's logged mark, with the time of its last whole sweep. So it outlasts leaders, and so does the schedule.
We first cleared the mark at a table's first `ALTER`, since only then does a tablet log its columns. That dropped the doubt, and was found by reading.

Each page's request names its rule, and does nothing behind an entry with another. Without that check a page that was read before `RESET (ttl)` was deleted after it, which `SweepsTest` shows.

## Keeping what DELETE means

| promise | how |
| --- | --- |
| An error of the condition comes before any write. | A `count(*)` on a snapshot goes first. So a large delete reads its rows twice. One of under 4,096 rows goes the old way, and reads them once. |
| Rows that are inserted meanwhile stay. | Pages are read from that snapshot's pins. A leader that has lost its pin reads the present rows. At first it then deleted later rows that matched, to spare the statement a `40003`. A review took that for a loss, so such a row now fails the statement. |
| A row that was changed meanwhile is judged again. | Its key goes back to the gateway, which has the loop for that. Reading the page again could starve on a hot row. |
| The count is exact. | A page is logged under the gateway's client id and sequence. A retry gets the first attempt's answer from the retry record. At first that had only the count, which [lost rows](bugs/repeated-page-of-a-delete.md). |
| Nothing is deleted after the answer. | A page that finds nothing is logged too. Otherwise its sequence stays free, and a late copy deletes rows that were written since. |

`RETURNING`, subqueries, `random()` and buffered blocks still use the spool.

## What it does

`bench/expiry` ran once, on 11 million narrow rows in 30 tablets of three servers. The machine was overloaded by other work, so its times are only bounds.

| | |
| --- | --- |
| five million rows expired, and five million were deleted by one statement | 29,000 and 31,000 a second; the count was exact |
| tablet servers killed, or paused for 2 s | 17 times |
| audits of the 1% sample meanwhile | 89, without drift |
| sample queries | 1,484, none failed or stale; the oldest answer 655 ms |
| old rows that a writer refreshed in time | 2,418, and just those stayed |
| that writer's slowest update | 639 ms |

The pace allows about 30,000 deletes a second for each leading server. The spool once removed 120,000 a second from three, so on a small cluster a delete of middling size is now slower.
The pace's value was chosen by estimate, and its effect on other writes has not been timed on a quiet machine.

`SweepsTest` ran 30 seeds of random faults, splits and merges for each kind of sweep, and CI runs three. Six bugs were planted at once, and each failed the test that was written for it: deletes without
their condition, no check of the rule, a leap believed at once, no look at the date, empty pages left out of the log, and a retry that counts nothing.
