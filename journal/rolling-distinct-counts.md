# Rolling distinct counts

## The problem

Each day's users of the last 7 or 28 days took [2 to 5 s when new](a-samples-own-groups.md#measured), on 2.5 million rows a core. Shards repeated each row for each of its windows, counted the copies,
and sent a pair for each value and window. On a true sample most values occur once, so the pairs also grew 28 times, on the network and in the gateway's memory.

## The options

| option | why not |
| --- | --- |
| Shards send each day's values, and the gateway copies each pair to its windows | The merge would still hash and keep 28 pairs for one. |
| Sketches, which can be united | Answers are exact over the sample, and the estimate needs the values seen once, twice and three times. |
| Give the merge the windows, as sets of steps, and have it make a row for each | It takes months and zones too. But a read would have other rows than its shards send, and every move of the calendar would count all values again. |
| Treat steps as hash parts, which `PairTable` finds in one search | A frequent value would make a cluster of 360 slots. |
| **Differences at the edges** | Chosen. It needs windows of one length. |

A window of length W changes only when a step s enters it, and at s + W when that step leaves. So each step's group carries two signed numbers for each figure, and a day's figure is a sum over the steps before it.
The read keeps its rows, the kept result does not depend on the calendar, and the numbers are sums over values. So differences, halves of the sample and owners by value all work unchanged. Owners by key cannot, and are not asked.

The merge needs a value's pairs side by side. A cell is therefore sorted by a hash of the value, where a plain distinct count has a hash table. A change takes out the value's old moves and puts in its new ones.
A window without a start is the count of all users so far, and a `FILTER` that narrows the window is one more length over the same state.

## What it must prove

A group has to be one row of the calendar. If two windows fell into one group, their counts would be added, and a value of both would count twice. `CalendarKeys` proves it from a series, a `DISTINCT` or a primary key.
The estimator has a like question, whether a row has two copies in one group, and fetches all rows if it cannot tell. The two now share `Distinctions`, which also learnt `date - n` and the labels of a union's branches.

A query seldom limits its rows to the calendar's span, since the join does. The new plan would then count the values of all history, so it first bounds the rows by the calendar's first and last window.

## Measured

`bench/grocery-sales` had 20 million rows in two shards, nearly all of a window's in one. a5791afc ran against the same with these changes, on cores that were crowded eight times over, so only CPU is given.
A figure is the lower of two new asks, in milliseconds, without the compiler's threads. Such figures vary by half between runs. The code had been warmed on the smaller samples, and no row changed.

| panel | rows counted | shards: before; after | gateway: before; after |
| --- | --- | --- | --- |
| 28 days, for each of 30 days | 6 million | 7,352; **312** | 550; 122 |
| a day's and a week's members, under a calendar's left join | 4 million | 2,004; **432** | 375; 110 |
| 7 days, as a correlated subquery for each of 92 days | 10 million | 7,294; **1,181** | 958; 297 |
| `members_last_28_days`, for each of 14 weeks | 3.5 million | 790; **381** | 107; 92 |

The first is now about 50 ns a row on the shards, which is what a plain distinct count by day costs. Its floor is about 10. Both versions gave the same rows, by 16-bit digests.
Repeats took 12 to 31 ms of the shards' CPU in both, but without changes that says little. **Nothing was timed on cores of its own, under churn or at full size.**

## What went wrong

- **A wrong answer, found by reading before it landed.** With the step itself among the group's keys, the steps of a window were still one series. Such a query now repeats its rows.
- Two of the first tests were meant to reach the old way, by a group of several windows. They fetched every row instead, as they always had: the estimator numbers the copies there.

## What is left

- Windows of months, days in a zone with summer time, and rolling percentiles still repeat each row.
- A group by `to_char(day, …)` is not known to be one day, so the estimator numbers the copies, and every row is fetched.
- A correlated subquery is read twice, since the estimator copies it for its bounds and the copies get sides of their own.
- `WITH daily AS (SELECT DISTINCT day, user …)` is a group for each user and day, which no rule takes apart.
