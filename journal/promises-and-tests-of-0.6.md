# The promises and tests of 0.6, against those of 0.5.0

An independent reviewer (a model), who wrote none of the code, compared **2dfbfa560** with 8a8bca51. It read the code and ran nothing. After that commit, e8e63cd56 only renews the seeds of planted bugs.

**Some promises are weaker without a reason that shows why they must be.** The table marks each "none given". None of those loses data or gives a wrong answer.

It read the users' pages against 0.5.0's, the source and tests that changed since 91271f74, and the older changes to tests that no review had named. Of the code that chooses a first rate it read only a part.
For the other tests it relies on the three earlier reviews: [of atomic commits](promises-and-tests-since-0.5.md), [of the speed work](promises-and-tests-beside-the-speed-work.md), and [of offers and histories](promises-and-tests-beside-offers-and-histories.md).

## Finds

| find | since |
| --- | --- |
| A saturated server that held its clients counted the rows of commits, which it never holds. A long `COPY` could have stopped all its point reads and lone writes (0f759263f). | Mended in e6da43523, with a test. |
| The manual said that only a Java client of 0.5 starves at a key that commits keep locking, and advised the new client. That one only polls too. | The manual is corrected. The starving remains. |
| The design notes said that a commit's steps are never held. They are, on a connection with 128 kB of other requests waiting. | Corrected. |
| The guarantees lacked two limits that other pages had, and the known issues said that every table waits for a query to be scanned. | Corrected. |
| While a controller of 0.5 leads, a reload's `_commit_ts` can still lie below a watermark that lacked its rows. The README now says so too. No test shows it. | Open. It is 0.5's own fault, and [cannot be mended](locks-on-disk.md). |
| Three of `bin/test`'s four parts would pass if their pattern matched no class. | Open. It matches every class today, and a part that fails fails the whole. No finished run was there to count. |

No loss, wrong answer or ungated field was found in the tails' pieces, the digests, the renewal of kept results, a history's lost times, the hold during a reload, or the write window.

## What is still weaker

| what | how | reason |
| --- | --- | --- |
| **Writes** | | |
| A write never waited for another session. | It waits for a locked key, and gives `53000` after 30 s. | [Atomic commits](atomic-commits.md) lock their keys. |
| The same | A lone write of constants has no place in a key's line, and can starve. | **None given.** [A remedy](checking-commits.md#the-finds) is described, and untried. |
| The last release's Java client works throughout. | At a locked key it stalls nearby keys too. | Only a new client can [park a write](commit-coordinator.md). |
| An exact read never waited for a write. | It waits for a large commit's drain, and for a reload's. | [Every kind of read](atomic-commits.md) would need an overlay. That is a cost, and for reloads [another remedy](ddl-in-commits.md#cost) is untried. |
| A load needed only room in the gateway's spool. | Tablets need disk for its staged rows, and give `53400` at about 50 times `tablet.lock_bytes`. | [A commit's keys](locks-on-disk.md) must be kept. `minitable.atomic = off` has no such limit. |
| A large statement wrote nothing if a tablet was down. | Row by row, as before `finish_upgrade`, it leaves a part, with `40003`. | **None given.** [The journal](one-path-for-a-write.md) says only that the trial writes are gone. |
| A block's commit computed again from a rival's row. | It gives `40001`. | The old rule [lost updates](checking-commits.md#the-finds). |
| Each row had its own `_commit_ts`. | A commit's rows share one. | That is what atomic means. |
| A `timestamp` or `date` expired in UTC. | It expires 12 hours later. | Fresh rows [were deleted](bugs/small-faults-of-0.5.md). |
| **Faults** | | |
| A force lost writes only of its own tablet. | It can take a commit's rows on others, which are listed. | The outcome is [on one tablet](lost-homes.md). |
| A forgotten table held up no other. | Its open commits can stop other watermarks, and nothing names it. | [Nobody else knows the outcome](simulating-commits.md). **None given** for the silence. |
| Only writes waited for controllers that fail during DDL. | Reads of that commit's tables wait too. | [The controllers decide it](ddl-in-commits.md#who-decides). The other design needs four more mechanisms. |
| A saturated server served all that it could. | It serves fewer writes, and point reads wait with them. | Otherwise [the watermark stops](overloaded-servers.md). The cost to calm writers is not known. |
| The times of a pause and of a zone's loss | A paused tablet server costs about 80 ms more. The slowest write at a zone's loss takes 1.1 to 1.3 s, for 0.6 to 1.1. | **None given:** [not traced](elections-that-do-not-pay.md). |
| **Upgrades** | | |
| Every `buffered` block ran during one. | One that deletes, or changes several tables, gives `0A000` until `finish_upgrade`. | Such a block [lost rows](one-path-for-a-write.md) when it stopped halfway. |
| Samples stayed fresh during a reload. | Until `finish_upgrade` it holds its table's watermark. | Otherwise that [passes its rows](locks-on-disk.md). |
| Repeated panels got only the changes. | Until `finish_upgrade`, shards send whole answers. | **None given.** [Differences](differences.md) replaced the old protocol, which was not kept for the roll. |
| A roll could start from 0.4. | Its nodes and clients are refused. | Its gates were [ways to lose data](leaving-the-fourth-release.md). |
| A stored default kept its meaning. | `convert_from` in one follows the collation `"C"`. | The old answer [was wrong](bugs/spelling-of-keys-and-saved-collations.md). |
| **Estimates** | | |
| Samples showed lists, extremes, distinct counts and totals across sites. | Many are refused or NULL. | They [misled](exact-or-refused.md). |
| `auto` refused a query with a rough figure. | That figure is NULL, which an alert can miss. | One cell [failed its whole panel](judging-by-cell.md). |
| `auto` answered a join that names few keys exactly. | It may give an estimate within `max_error`. | The look-ups [took up to a minute](one-path-for-a-panel.md). |
| A first sum waited for the scan of outliers. | It waits only if the scan may end in time. | The other waits were [in vain](tails-on-every-replica.md). |
| **Other statements of the manual** | | |
| Only the S3 endpoint is contacted. | So is a proxy that the environment names. | **None given.** Only the sentence was changed. |
| `import` is no slower than 0.5.0's. | It is 14% slower at the median. | **None given:** [not traced](cost-of-atomic-commits.md). |
| Two targets | Panels refused as biased may be 5%, not 2%. Useful answers must be 35 of 100 under `auto` and 60 under `best`, not two thirds. | **None given** in the journal. They are the targets that were set for 0.6 before its work began. |
| **Tests** | | |
| `Rescuer` | It excuses a listed part of a commit after a force, and recovers a forgotten table that is the home of a held part. | The two promises above |
| `KeyHistory` | In a shard that leaves the value out, a row passes at any unlearnt timestamp up to the watermark, if its key has a write in doubt. | Only a value names a write. Shards with values are judged as before. |
| `EstimateCheck`, `AutomaticAccuracyTest`, `ask.py` | Under half of an answer may be blank. `EstimateCheck` tests a blank only for a count. | [Blanks](judging-by-cell.md) are right, and the other figures' limits rest on the source's outliers. |
| `EstimateCheck`, `CheckerTest` | More distinct counts may be NULL, and the product's own `Frequencies` says which. A fault in that passes. | The rule [changed](bugs/checker-took-any-distinct-overcount.md). **None given** why the checker cannot have its own formula, but that its copy went stale. |
| `StandingResultsTest` | A repeat may read 208 rows, not 156. The mean keeps that bound. | Each gateway [pays for its own changes](differences.md). |
| `SilentReplicasTest` | A busy replica's twin is asked too. | [Hedging](differences.md#hedging), which another case bounds |
| `RocksStoreTest` | The first flush has no lower bound. The second has the old ones. | It [comes early by chance](late-servers.md). **None given** for having no bound at all. |
| `InterruptedWritesTest` | The gateway may be killed before a reload has sent a row. | [No row shows](ddl-in-commits.md#what-went-wrong) before the commit. `BlockChangesTest` has the later steps. |
| `PlantedBugTest` | It may search 600 seeds, not 200. | **None given.** The seed must now pass without the bug too. |
| Acceptance tests without `@UnderLoad`, five classes of faults among them | Their nodes lack the optimizing compiler, so their timing differs. No limit was eased. | [CI's 40 minutes](time-of-the-tests.md) |

## Restored, or not weaker

- **Restored since the earlier reviews:** a client of 0.5 beside an unsampled column, a history's whole times, an end to a kept result's error, a large load as one commit, and the simulator's failure at a row that should have its value.
  Closed gates and `53400` through SQL now have tests.
- `LateLeaderTest`, `LateShareTest`, `PartUpkeepTest`, `CoordinatorTest` and `EstimatesGate` were eased at some time, but 0.5.0 did not have them.
- The simulator's `Writers`, `Analyst` and `Operator` record and check all that they did, and also commits and offers. In seeds with accounts, half of the operator's commands go to those.
- `LocalTables` only follows the code. `EngineTest` lost one case with `inTransaction`, which the product never called. `ReplacedLastCopyTest` waits for its condition, and asserts the same.
- 83eaad52 and df8bdf3f only add tests, and 86f92c95 changes none. `ForgottenRestoreTest` runs its reload under version 0.5, the only one that has a lone swap.
