# Locks where PostgreSQL takes them

## The problem

0.6 took no locks before `COMMIT`. It checked each key's net change, and repaired a query string key by key. Independent testers (models)
compared pairs of transactions with every interleaving of PostgreSQL's: 26 of 400 pairs gave a result that none does. Two workers claimed
one job, increments were lost, and a block that rebuilt a table erased acknowledged rows. Each repair had a counterexample.

## The options

**Better checks.** A review proposed making every row that PostgreSQL would lock a condition, logging on each tablet the time of the last
commit that left no version, and running a query string again from its first statement under locks. It was not built:

- It had two counterexamples before any code. A rival inserts and deletes an absent key in two commits. And a held `TRUNCATE` excludes
  nobody unless its block uses the table's rows.
- Running a pipeline again means keeping its statements, and holding back answers that the client may be waiting for before it sends
  the rest. A Flush would still have had to commit.
- Rebuilding a busy table would give `40001` for ever, and four pgbench clients would still fail 65% of their transactions.

**Real locks,** which was chosen. A staged write that misses already locked its key, with a lease and a queue, on 0.6's tablets. So row locks
need no new format, a query string needs no repair, and an answer is final when it is given. The price is that an open transaction
makes other writers wait, and that each statement of one takes a round through the log.

## Decisions within it

| question | chosen | what lost, and why |
| --- | --- | --- |
| Stage the row, or only the lock? | The lock. The rows stay on the gateway until the commit. | Staging the row saves a pass, but a second write to a key and `ROLLBACK TO` need versions of staged rows, and 0.6's tablets have none. |
| A row has changed since the statement's snapshot. | The statement runs again, and keeps its locks. | PostgreSQL follows the row to its new version. A tablet cannot tell an update from a deletion and an insertion, nor a moved key from a deleted one. |
| New rows keep overtaking it, as beside writers that insert a row and then update it. | The fifth run bars the table's new writers. | Skipping such rows loses a row that keeps moving. Failing refuses plain use. A full table lock waits for every idle block. |
| Deadlocks | Gateways list their waits, and the youngest of a cycle gives way. | "The younger dies" fails every second block on a hot row. A timeout fails a block that merely waits for a slow one. |
| A commit starts again, since its hold came late. That drops its locks. | It locks again and compares versions. If it has read behind its locks, no rival may have had its keys. | Failing at once would give `40001` without a rival whenever CPU is short. Versions alone miss a rival's idle lock. Handing a dropped part to the next attempt would change the states of parts, and the setting aside of doubted ones. |
| Table locks | A part on each tablet, with the fence's check for safety. | A lock in the catalog reaches single writes only through a fence, which drops open transactions instead of waiting for them. |
| An idle transaction keeps DDL waiting. | After 20 s the DDL goes on, and that transaction fails. | Waiting for ever, as PostgreSQL does, fails every write that queues behind the DDL after 30 s. Failing the DDL, which was built first, lets any idle writer keep an admin from dropping a table. |
| A query that cannot see its query string's writes, such as one of a sample | `0A000`, as in a block. | Committing early leaves half a transaction when a later statement fails. |
| Blocks under `minitable.atomic = off` | They are atomic too. | Single writes would wait for the block's own locks. The path was 300 lines. |

## What differs from PostgreSQL

- `ROLLBACK TO` keeps the row locks that were taken since the savepoint, unless none is older. A tablet can drop a part, but no key of one.
  If that closes a cycle, giving way releases them, and the transaction goes on.
- A read takes no lock, so DDL passes an open reader, and a reader passes open DDL.
- A lone `COPY` locks nothing during its input. If its table is replaced meanwhile, it goes to the new one if that has the same schema, and otherwise fails.

## The tests that had to change

Tests in which a rival ended beside an open block now wait. `OverlappingSessionsTest` ends the block once the rival seems to wait. Its verdict on such scenes is no longer a set of
allowed values for each row: the whole state must be one that results if the block commits between two of the rival's statements, and before the first that needs its locks.

## What it costs

`bench/transactions` with `SECONDS_EACH=4`, on 32 cores, alternating 0.6.0 and the locks, three times each. Other tenants took the host's CPU in the second and third
pair, where each figure fell by up to ten times. So this is the first pair alone, and a difference of a fifth may be noise.

| load | 0.6.0 | with locks |
| --- | --- | --- |
| Single writes a second, 16 clients | 6,473 | 5,117 |
| Commits of four tablets a second, 4 clients | 536 | 436 |
| Blocks of one row a second, 4 clients | 757 | 433 |
| Pipelines of 100 rows a second, 1 client | 30 | 27 |
| pgbench, transactions a second, 1 client | 62 | 30 |
| The same, 4 clients | 19, and 202 failed | 52, and none failed |
| A block that inserts 300,000 rows | 3.8 s | 6.7 s |
| A lone `DELETE` of 200,000 rows | 5.7 s | 2.6 s |

A block pays a round through the log, and a read, for each statement. Having the lock's answer carry the row would save the read.
