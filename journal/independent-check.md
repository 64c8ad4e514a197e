# The independent check

A model that had written none of the product made this check. It read the design, the interface, the README and
`docs/`, listed what they promise, and tested that through `bin/minitable`, psql, psycopg, JDBC and the Java client, on
real local clusters. It then made one fix of its own, marked below, which nobody else has reviewed.

## The problem

`minitable workload` and `check` already judged the promises, but their authors also wrote the servers, and they
leave gaps. Reading `lab/check` showed these:

- Only the Java client writes. Nothing recorded SQL writes under faults: counters, conditions, statements of many rows,
  or whether an error other than `40003` really means that nothing was written.
- The order of one connection's timestamps is not checked, and nor are `TRUNCATE` and `ADD COLUMN`.
- After a delete of unknown outcome, each read of the key is judged alone, so the row could vanish and come back.
- A distinct count has no upper bound.

None of these makes a verdict of `check` wrong about what it covers.

## The method

`PromisesTest` is a second recorder and checker. It works out the hash for itself and shares no logic with either.

```sh
mvn -pl acceptance -am test -Dsurefire.failIfNoSpecifiedTests=false -Dtest=PromisesTest \
    -Dminitable.seed=7 -Dminitable.rounds=3
```

Six SQL writers on both gateways and a Java client share 1,000 keys, and every write leaves a tag of its own. Three
analysts read samples under every watermark setting. Three users fill, read and truncate a second table. An operator
splits, moves, drains, audits, adds columns, and adds and drops samples. A round has eight faults in a seeded order:

| fault | what happens |
| --- | --- |
| crash | `kill -9` of up to one node a role, and again while they rejoin |
| pause | `SIGSTOP` of up to one node a role; as another fault, of two tablet servers |
| old disk | One peer misses writes. The victim's folder is rolled back, and the peers that have those writes are paused. |
| empty disk | Up to one folder a role is deleted. |
| outages | All sample servers; all controllers; all nodes. |

A fault lasts 0.5 to 4 s, and one in eight lasts 18 s, so that the controllers give the node up. The retention is 8 s, so
that folds and shard switches happen meanwhile. The seed fixes choices, not timing.

The first old-disk fault only replaced the folder. That can hardly show a loss, as two good peers outvote it.

**The judge was tested too.** `EvidenceTest` has twelve records with one fault each. Two bugs were also planted in real
clusters, and each failed the first run. With increments sent without their condition, the checker named the lost
updates. With restarted replicas voting at once, a controller halted during the old-disk fault.

## The promises

"Record" is `PromisesTest`. "Probe" is a statement sent from psycopg and compared with the interface; probes are not
committed.

| promise | how it was checked |
| --- | --- |
| An acknowledged write survives, and each row is linearizable | Record: every write and read of a key must follow from the row before, in timestamp order and in real time. |
| No increment is lost or doubled; conditions hold | Record, with the counter that `RETURNING` gave. |
| Any error but `40003` wrote nothing | Record: a refused write's tag never shows. Probes: duplicates, bad values, query strings, `ROLLBACK`. |
| Timestamps rise for a key and for a connection | Record. |
| A sample is exact at its watermark, and never partial | Record: each key of each listing. Audits during faults. `workload` and `check`. |
| Estimates are scaled once | Record: a repeated panel equals the scaled listing at its watermark. Probes: joins, unions, windows, subqueries. |
| Samples nest; `read_at` and `REPEATABLE READ` pin | Record. Probe: `read_at` after 113 s at the default retention. |
| Watermarks never go back, across gateways and `TRUNCATE` | Record. |
| `min_watermark` shows one's own write | Record. |
| One notice a read; stale reads are refused or marked | Record, at limits of 0.5, 2 and 10 s. |
| Ages are never understated, whatever a node's date | Record, against the test's monotonic clock. Also with libfaketime moving each node's date by an hour either way while it runs. |
| Writes go on without sample servers or controllers | Record for the first; probes for both. |
| An unreachable sample gives `57P03` within the limit | Probe: 2.7 to 2.9 s at a limit of 3 s. |
| `TRUNCATE` removes all earlier rows and no later one | Record, on the source and the sample. |
| `ADD COLUMN` disturbs no sample, and a gateway that has not heard of it loses no value | Record; probe with a paused gateway. |
| Old and empty folders rejoin; no node halts | Record: after each fault the cluster must become whole and fresh unaided. |
| The hash | Probe against the C library libxxhash: all 11 key types and two compound keys, at three rates. |
| Names, settings, refusals and their SQLSTATEs | About 200 probes, line by line through the interface. |
| `force_tablet` is refused with a leader, and rebuilds samples | Probe, with two of three folders deleted. |
| `demo`, `cluster` and the README's example | Run as written, on other ports. |

## The runs

| commit | runs | faults | row writes | of unknown outcome | sample reads | result |
| --- | --- | --- | --- | --- | --- | --- |
| Several, before the last fixes | 14, of seeds 1 to 11 | 201 | 907,983 | 22,180 | 33,964 | 9 passed. The other 5 are explained below. |
| `7de9976` | seed 21 | 8 | 39,629 | 987 | 1,454 | Passed. |
| `7de9976`, with false dates | seed 22 | none | | | | **Stalled**; see below. |
| `8ac1664`, with two more fixes of the sample store | seeds 31 and 32 | 16 | 79,945 | 2,079 | 2,987 | Passed. |
| `468d52b`, with the fixes for memory shortages | seed 41 | 24 | 157,103 | 3,724 | 4,411 | Passed. |

On `7de9976` the probes were repeated too, but for `force_tablet`, `demo` and the 113 s `read_at`. `workload` ran through
pauses of all sample servers and of all controllers, a crash and an emptied disk, and `check` passed its 130,018 writes
and 604 sample reads. A stopped cluster started again after a controller's folder was deleted, and after a tablet
server's. A round takes about 65 s on a quiet machine, and took 200 s at a load average of 150.

## What broke

No lost write, wrong sample, falling watermark or understated age was seen.

| break | how it showed | outcome |
| --- | --- | --- |
| One emptied disk blocked a tablet for good, and its table's watermark with it. It was shown as `moving`, with a leader. | Seed 3. A move had removed the old voter after the other had already died, so the removal could never commit. | `3f765ef` shrinks the window from 600 ms to one round trip, and `7168e1f` shows the tablet as `unavailable`. |
| One lost disk blocked a tablet that had been made while another of its servers was paused. | Seed 3 again, on a later commit: once in about 28 rounds. The paused server heard of the group from a peer, so it counted as restarted, and waited for the lost identity. | Fixed later; see [one-lost-disk.md](one-lost-disk.md). |
| A fold advances by one microsecond a transaction while five or more generations overlap in time, as they could behind a lagging tablet. | Reading `Band.nextStep`, then a probe of the store alone. A fold of 400 µs took 27 ms with four such generations and 10 s with five. The row count stayed right. | Introduced by `468d52b`, and fixed after the last run of this check: a step now takes in all the generations that it cannot avoid. `LargeFoldTest` has the case. |
| A statement that met a `TRUNCATE` from another gateway failed with `42P01`. | All of the first three runs. A listing met its tablets after the point of retry, and a statement was retried only once. | Fixed **by the checker**, with a test, in `3659f23`. |
| `SELECT pg_typeof(count(*)) FROM t` gave a row for each row of `t`. | Probe. | Fixed in `ebf26c6`. |
| `HAVING count(*) > (SELECT 1)` was answered from a sample. | Probe. | Now refused. |

One run, of seed 7, ended in a failure that was not the product's: the shell that had launched it exited, which ended the
three nodes that were paused just then. Two `sleep` processes, one of them stopped, showed the same. The seed was run
again.

**One stall is unexplained.** Of two runs under libfaketime, seed 8 passed. In seed 22, before the first fault, new
replicas stopped fetching snapshots for ten minutes, and two writes reached the 5 minute `statement_timeout`. No answer
was wrong. The test's own process, which had the library loaded but a true date, hung as well, with a sample server
paused. That points at the library, and a paused sample server alone did not stall a move.

A later search for waits on the wall clock found none that work depends on. The servers' Java code has none. For the native ones, a
preloaded library logged every timed wait whose deadline was a date, in a local cluster that loaded 100,000 rows, ran 25 s of writes
and queries, and drained a server by six snapshots. There were three kinds: DuckDB's idle threads (0.5 s), a timer in RocksDB (1 and
10 s, taken to be its periodic statistics and log flush), and the JDK's idle pool threads (30 and 60 s). Idle threads are woken by new
work. The run had no write stall in RocksDB, and the stall was not reproduced, so libfaketime remains the suspect and no more.

## What differed from the interface

- **Watermarks are monotonic for each table.** The interface's sentence can be read as covering all tables. They have since been made
  [monotonic across tables on one connection](watermarks-across-tables.md).
- **A read before a `TRUNCATE` cannot be repeated.** A pinned block or `read_at` that reaches back over one gets `72000`.
- With the controllers down, a gateway said `42P01` for a table that it has not heard of, though it cannot know. It has since
  been changed to `57P03`.

## What was not checked

- Network partitions, other than paused processes, and power loss. `kill -9` keeps unsynced writes, so a missing fsync
  would pass here. Only the simulator covers those.
- Several machines, TLS and users, `import`, the console and Grafana.
- Size and speed. The record has 1,000 keys, and the machine's load average was 45 to 270 on 32 cores.
- A sample server that is short of memory. The record does not provoke that, so those paths of `468d52b` were only read.
- Intervals' coverage, overload (`53000`), and `COPY` under faults.
- A write of unknown outcome that no read shows may explain any later step that it could have caused, even twice. So on
  such a key one lost row could pass for that write's delete.

## The two-voter window was met again

In the test suite on `468d52b`, seed 1 failed: a node never became healthy again. A balancing move had taken tablet 6 to the voters
`[tablet-1, tablet-3]` and the learner `tablet-4`, in the same instant in which `tablet-3` was killed and its disk emptied. The group
never changed again, and the shards that it feeds were never completed. The run ended before its history was judged.

So narrowing the window to one round trip was not enough, and `PromisesTest` could fail on it. The test was left as it was. The cure seemed to be to go
on without an operator when a new identity answers at the lost voter's address: whatever two voters committed is on the survivor, and
whatever was committed after a promotion is on the survivor or the learner. That was not built: moves no longer pass through two voters.
[one-lost-disk.md](one-lost-disk.md) has that, and the cure for a founder that missed the making.
