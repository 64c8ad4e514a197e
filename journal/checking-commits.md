# Checking atomic commits from outside

An independent tester (a model), which had written none of the commit code, recorded what clients sent and got back on real processes under faults.
It found no partial commit. It found a lost update and a write that starved, and mended both. Nobody else has checked those two fixes.

## The promises, and how they were judged

Each transfer moves random amounts among accounts, and writes a marker row of its own. So the markers' `_commit_ts` give the order of all commits, and the checker replays them.

| promise | check |
| --- | --- |
| Samples, exact queries and backups see all of a commit or none. | Every balance of every read equals the replay up to its watermark, its backup's timestamp, or its newest row. |
| An exact query or a backup has every commit that was acknowledged before it. | The clients' own times. |
| After any error but `40003` nothing was written, and after that all or none. | The markers at the end. A read on the same connection after `40003` must agree with them. |
| No update is lost. | The balances, and a counter in one account that single writes raise beside the commits. |
| A load has one timestamp, and a reload takes effect with its checkpoint in another table. | Counts, and the lowest and highest `_commit_ts` of each load, at every read. |
| Samples do not drift, and watermarks do not fall. | `audit` at the end, and the order of the reads. |
| Nothing stays stuck. | Samples are fresh again after each fault. At the end the accounts, the markers and 50 keys of each load can be written, and no hidden table is left. |

Seven errors were planted in the records of the first and the last run, and each was caught: half a transfer, a refused commit that was written, an acknowledged one that was not,
a load that lacks a row, a reload without its checkpoint, a stale exact read, and a lost increment.

## The loads

Three controllers, four tablet servers, two sample servers and two gateways ran on one crowded machine, so the rates were low and no time here is a benchmark.
Transfers went by blocks with and without savepoints, single statements, query strings, pipelines, batches and, from the second run, the Java client's `commit`.
Loads were `COPY`, batches and `INSERT … SELECT`. Reloads used `TRUNCATE`, `DROP` and `CREATE`, and in the last run `DELETE`. Some of each had a short `statement_timeout`.

| commit | faults | transfers (acknowledged) | loads and reloads | largest load | reads judged | splits, merges, moves, rates, columns | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0bfccd31 | 22 | 1,098 (956) | 121 | 200,000 | 395 | 59 | 0 |
| 4d68899c | 21 | 2,431 (1,953) | 144 | 60,000 | 453 | 64 | 0 |
| a24bfe0a | 15 | 2,277 (1,980) | 113 | 60,000 | 486 | 54 | 0 |

Nodes of each role were killed or paused, and all but sample servers cut off, for up to 8 s. All controllers, all tablet servers and all sample servers were each killed together in one of the first two runs.
Two backups of each run were restored and judged. Only three commits ended with `40003`, all after a timeout, and 48 lost their connection.
No fault outlasted a commit's deadline of 30 s, no disk was emptied or rolled back, and no tablet was forced.

Beside three sessions that upserted 200,000 rows back to back, exact queries, a backup, a new rate, a split, an audit and `ALTER TABLE` all ended. A gateway that was killed in a reload left a hidden table for about 25 s.

96 short scripts of one or two sessions were compared with PostgreSQL through psycopg, at the first commit: savepoints, errors, cancels, isolation levels, DDL and rivals. 45 gave the same answers. The others were refusals, early commits
or conflicts that the manual describes, but for the first find. Every form of `FOR UPDATE`, `LOCK` and advisory lock that was tried is refused.

## The finds

**A block lost a rival's update.** An `UPDATE` to constants, or a `DELETE` by key, asked at the commit only that its row exist. So a block that copied a row and deleted it dropped an update that was acknowledged
in between, where PostgreSQL makes the rival wait. A row that two blocks set as a mutex excluded neither. Such a write now keeps the version that its statement read anyway, and the block gets `40001`, as the manual said.
The price is that two blocks which set the same row no longer both succeed. An upsert of given values reads nothing, so it is still no mutex, and the manual now says so.

**An increment starved.** Commits hand a key's lock from one to the next, and a single write takes no place in their line. Beside eight sessions, `SET n = n + 1` got no turn in 35 s, while they made 339 commits and a write of a constant
got through 84 times. It read, waited, missed and began again. A lone change that misses after 100 ms is now made a commit, which waits in line and keeps the lock when it misses. Without that, the new test ran into its limit of three minutes.

These were seen and left:

- A write of a constant still only polls for a free moment. It took up to 14 s beside commits of 3,000 rows. It waits in its client, so that the other keys of its request go on, and the leader's queues know only stages. An untried remedy needs no new message: the leader claims a key whose write it has refused, until that gets through or the longest pause of 500 ms has passed. Commits of that key would wait as long.
- `merge_tablet` had not ended after 60 s beside the back-to-back loads, since a tablet with parts does not freeze.
- Twice, just after all sample servers had been killed during reloads, the reloaded table's samples were backfilling, and a read gave `55000`.
- Nine `REPEATABLE READ` blocks gave `40001` since their snapshot had left out a small table. Eight overlapped a fault. The cause of the other was not found.
