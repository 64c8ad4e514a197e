# What a repeated panel costs a shard

## The problem

On twenty shards, a shard's computing for a typical panel went from 6.5 to 13.8 ms [between two commits](where-the-time-goes.md#the-third-run-d74b7a4f-against-4d8a2dd0). [Digests](digests.md) and twice the ticks were the suspects.
**It was the digests, and the ticks cost nothing.** About three quarters of the rise is now gone in a replay. A repeat still takes 7.5 to 9 ms, where the limit is about one.

## The method

A real cluster was far from its 20 million rows after 13 minutes on this crowded machine, so a program replayed requests to one real store and query service in one process. It was thrown away.

- The store had 400,000 generated rows of `bench/fourth-corpus`, each 50 times under other keys, in three bands and about 340 blocks. `bench/corpus` had 10 million rows, made likewise.
- Changes came at 0.3% a minute, every 12.5 ms, with a fold every 30 s. Two minutes of them came first.
- The requests were the 561 differences a minute that two gateways sent for 60 of the workload's analysts, or 316 for the other corpus. Each asked for all the keys. No new panel ran beside them.
- **Clustered** deaths lie in one run of row numbers, as the workload's do. **Scattered** ones lie in every block.
- A figure is the time of a request, from its message to its last page. After a minute of warming, two were measured, and both are given.
- Four versions ran side by side, each on two cores of its own and under ZGC, and not alternately. The other cores were overloaded, and all share 32 MB of cache. So the same code differed by 15% from round to round, and by twice over the hour. Compare only within a round, which is the first table, or a row of the second.
- All the versions gave the same digests and numbers of groups, for every request. The totals were not compared there. The tests compare them.

## The suspects

| clustered, from 7ff5e58f | median ms | kB allocated |
| --- | --- | --- |
| as it was | 15.3; 13.7 | 6,600 |
| with half the ticks | 15.7; 14.0 | 6,600 |
| without digests | **7.1; 6.7** | 2,700 |
| with both changes below, and the totals that gained nothing | 9.1; 8.5 | 3,200 |

Ticks make no blocks. A block is made when the queue is applied, which a query or the background does, and nearly every query finds some change waiting at either pace.

Digests had been measured at 14% on 3 million rows. They did four things that grow with the shard and not with the change:

1. For each column and block, a look-up by a record in a hash map, and a walk over all the deaths since the baseline.
2. For each new death, a copy of all the block's earlier ones, in every column.
3. After each fold, hashing its rows again, though their hashes were known.
4. In a block that was written around the baseline, reading every commit timestamp, and adding the hashes up row by row.

## What each change gained

| median ms | before | running sums (63a48887) | and deaths hashed in the background (df543eef) |
| --- | --- | --- | --- |
| clustered | 13.3; 12.9 | 8.8; 8.8 | **7.8; 7.5** |
| scattered | 20.9; 19.8 | 16.5; 16.0 | **13.1; 12.2** |
| `bench/corpus`, scattered | 15.1; 14.6 | 12.2; 12.6 | 12.0; 11.5, with the totals below |
| the slowest 1%, clustered | 45; 39 | 38; 40 | 39; 40 |
| the slowest 1%, scattered | 78; 62 | 65; 58 | 49; 53 |
| kB allocated, clustered | 6,600 | 3,500 | 3,200 |
| the store's background work, seconds a minute: clustered; scattered | 1.3; 1.5 | 1.3; 1.6 | **2.7; 4.4** |

**Running sums.** Each column has the sums over a block's first deaths, so one search in a block serves all its columns. A fold subtracts what is known. A block's rows are sorted into periods by their commits, and only the timestamp's own period is read.
The digest is the same number as before, from the same blocks.

**The background.** A death is a miss of the cache in each column that panels read, about 25 of them, and the next panel on a column paid for all since the last. The store now does that four times a second.
It is more CPU in all: 2 to 5% of a core is added, and about half of that comes off the panels. That share does not grow with the analysts, and the thread gives way to queries.

## What failed

| try | outcome |
| --- | --- |
| **Copies of the dead rows** (655fa93a, then taken out): the deaths of 8 s, 1 s and an eighth in blocks of their own, a column at a time | Against running sums alone, `bench/corpus` fell from 12.2 and 12.6 ms to 10.2 and 9.9, and allocated half. The fourth corpus gained nothing when scattered, 15.0 and 14.2 against 14.8 and 14.2, and seemed to lose a ms when clustered. A window rules most blocks out unread, while a copy takes them all, up to four times. The commit that took it out says that no repeat was quicker, which was written before the first of these figures came. |
| A block's totals side by side in one array, while it has no deaths | 7.9 and 7.9 against 7.8 and 7.5. The profile had given it 4%. |
| Compiling five times sooner | 11.2 and 11.0 against 12.4 and 11.7, in one round. A request on the smallest sample went from 2.5 to 1.6 ms, and to 1.2 once it was warm anyway. The first minute's new panels were not measured, so the launcher is unchanged. |
| Huge pages | ZGC gets none unless the system allows them for shared memory. G1 with them seemed a quarter quicker, on crowded cores. |

The figures of the copies on the fourth corpus, and of compiling, come from a replay with a fault: it stamped new rows with times that then crossed the windows' ends. Mending that changed the medians little.

## What is left

The limit is about 1 ms: a minute has 93,000 new and dead row versions, at 10 ns each. Clustered, a repeat is **7.5 times that**, and scattered 12. These shares are of a profile with running sums, on crowded cores, before the background took about half of the digests' part.

| part | share | grows with |
| --- | --: | --- |
| aggregating the changed and the crossing rows | 27% | those rows, and the blocks that they lie in |
| digests | 29% | blocks times columns, and new deaths |
| finding the rows that cross a window's ends | 14% | the blocks that an end falls in: one for each city, so far fewer on each of twenty shards |
| applying the queue | 10% | blocks, and columns |
| decoding, compiling, encoding and admission | 20% | the panel's size |

No method takes over 13%, and the largest are misses of the cache: checking a kilobyte to read one cell, and finding a block's column. So **a repeat does not yet cost only its changes.** It still makes about five passes over all the blocks.
A sixth of the changes, at six times the requests, took about 7 ms too, though in the faulty replay and on crowded cores. The next things to try:

1. The copies again, only for a panel whose window leaves most blocks in, and filled by the task that hashes the deaths. It reads those very cells.
2. One summary of a band's old blocks, with their bounds and sums in arrays, for all five passes.
3. Keeping a panel's compiled pipelines from one request to the next.

Nothing here ran on twenty shards, or with 3,000 analysts.
