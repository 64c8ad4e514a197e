# The promises and tests that offers and histories weakened

An independent reviewer (a model), who wrote none of the changes, compared cc83de27 with d74b7a4f. It reviewed by reading only and ran nothing, so no case below has been reproduced. Lines are those of cc83de27.

It found no loss and no wrong answer. For that it read the confirmation of offers, the gateway's comparison of digests and the commit of blocks. Of the other new code it read only the gates.

## A Java client of 0.5 cannot use a table with an unsampled column

A client of a table that has been altered sends a hash of its columns with each request. This build leaves `unsampled` out of that hash (`ColumnMarks.java:54`).
A client of 0.5 keeps it as an unknown field, and hashes it (line 25 of that file at 8a8bca51). So the hashes differ, and tablets refuse its reads with `42703` (`ReadService.java:239`), and its writes (`WriteService.java:128`).

This begins when the client opens such a table, and the error's advice to open it again does not help. The gate is no guard, since `docs/upgrading.md:30` lets that client stay after `finish_upgrade`.
The controllers could clear the flag in the answer to `describeTable` (`Leader.java:374`).

They now do. `FormerClientTest` hashes as 0.5 does, and got the refusal before that change.

## Tests

| test | verdict | needed? | as strict a replacement? |
| --- | --- | --- | --- |
| `KeyHistory.java:70`, `ExactSamples.java:65` | **Weaker.** A row with a NULL passes at any unknown timestamp, if its key has a write of unknown outcome or any excuse. That holds also in a shard that should have the value, outside the rate, and above the watermark. | Only where the shard lacks values, for a key of the sample, up to the watermark. | No. A NULL at a known write's timestamp is still caught. |
| `Workload.java:425` | **Weaker.** A NULL no longer fails at once, in any seed or kind of read. | Only for shards that lack values. | In part, by the row above |
| `Workload`'s tables | It skips histories. | Yes: they are read-only. | Yes: `KeptSampleTest` |
| `CoordinatorTest` (23de2e99) | **Weaker.** It waits 100 ms before a commit starts again, until its rival's parts have been told. | The test assumed that order. The wait could be for the event. | No. An early restart costs only time. |
| `LateLeaderTest`'s known bug | **Another workload.** Servers begin to starve 133 ms apart, where they began at random within 400 ms. | The commit does not say. | In part. A new test passes with 30 ms and half the rounds. The old workload is not kept. |
| `LateShareTest` for `LateTimeTest` | **Weaker** in two cases. Stalls of 200 ms each second were too many, and now never add up. Steady delays of 50 ms never counted, and now only 10 ms are tried. | Yes: the rule changed. | In part. Stops of 40 ms are now caught, and `SeveralLateServersTest` is new. |
| `PartUpkeepTest`, `CommitFaultsTest.java:201` | **Weaker,** as the promise is: a rival must ask before a part lapses in 3 s. Locks overflow at 10 kB, not 1 MB. | Yes | Yes. A new test bounds the other lapse at 31 s. |
| `OversizedCommitsTest` | Stricter: each case is one commit, without a warning. The limit is 200 kB, not 100. | Yes | Yes, but no test now sees `53400` through SQL. |
| `LostHistoryTest`, `SampleShardsTest`, `StandingResultsTest` | The checks of `wrong_until` and of the hour's limit are gone. | Yes, with both features | Yes: 14 cases follow a damaged row into an answer. |
| `SilentReplicasTest` | A replica that has ended must now refuse probes too. | Yes | Yes: a new test has the cut link. |
| `BlocksTest`, `EvolvingSinkTest`, `WritesTest`, `BinderTest`, `ParserTest` | Some refusals are gone, or are of other statements. | Yes: those statements now run. | Yes: `MigrationsTest`, and the refusals that remain |
| `SendWindowsTest` | As strict, with a window of 16 for 32. | Yes | |
| `BroadcastJoinsTest` | Stricter: one read, not two. | Yes | |
| `PlantedBug`, `PlantedBugTest`, `PlantedPartBugTest` | As strict. The same bugs have new seeds or patches, and run side by side. | Yes | |

The other changed tests and fixtures follow renamed code, or check more.

## The [earlier review's](promises-and-tests-beside-the-speed-work.md) weaker tests

| test | now |
| --- | --- |
| `StandingResultsTest`'s reloaded table | Strict again |
| `AutomaticAccuracyTest` | Strict again: a day with a blank is not answered, and blanks are limited. |
| `Rescuer` | Strict again, but for the documented stall: it touches only the home of a held part, or acts when no tablet is left. |
| `StandingResultsTest`'s rows read | In part: 156 for the mean, and 208 for each |
| `EstimateCheck` | In part: the limit comes from the plan, and a ranking may have a fifth blank. Only a count's blank is checked. |
| `EstimatesGate`, `SilentReplicasTest`'s hedges | Unchanged |

## Promises

| where | what is weaker |
| --- | --- |
| `docs/upgrading.md:30` | The text is the same, but is no longer true of the old client, as above. |
| `docs/guarantees.md:89` | A repeated panel's error from faulty memory has no limit, where it had an hour. Other errors end sooner. |
| `README.md`, known issues | New: forcing a history's tablet can leave part of a time, which is still scaled. `docs/analysts.md:204` says that a time appears whole. |
| `docs/known-issues.md` | New: a starved server can stop the watermark for half a minute. |
| `docs/schema.md` | `read_at` may not reach back across a change of unsampled columns. The list in `docs/guarantees.md` lacks that. |
| `docs/writes.md:172` | A wait for a locked key can also end with `57P03`. |
| `docs/internals/commits.md:24` | A silent part that is in nobody's way lapses after 30 s, not 3. |
| `docs/scale.md` | For 3,000 analysts a dashboard's p99 is 30 s, not 6. On 1,008 servers 28% of the panels failed, where none did. The README gives neither. |
| `docs/performance.md` | A killed tablet server misses its target, at four times the load. Under 0.5% of shown figures miss their limit, where it said 0.1%. |

## Beside nodes of 0.5

Nothing ungated was found between nodes. No test was found that checks any of the seven new gates while it is closed.
Since then `ClosedGatesTest` reads every message of a simulated cluster under version 0.5, `StoredFormatsTest` has the statements, and `SampleVersionsTest` and `StandingResultsTest` the digests. Tails' relays have no such test.

| what | why it is safe |
| --- | --- |
| Offers, and the clock in a confirmation | `WatermarkOffers.java:151`. The keeper sends them only to those who ask. |
| Clock bounds on replies | `WatermarkKeeper.java:173`, `Intake.java:91` |
| Digests | `Visit.java:252`, `SampleVersions.java:41`. Replicas send them only if asked (`ScanExecutor.java:226`). |
| Tails' relays | `RelayedTailCaller.java:53`, `TailFetcher.java:133` |
| Late leaders | `Ticker.java:124` |
| Histories, and scans by hash | `HistoryCalls.java:30`. No Java client can open one by name (`Leader.java:374`). |
| Unsampled columns | `TableOptions.java:51`. Without one, their fields are empty. **Old clients are not safe,** as above. |
| Added keys, `copied_at`, `changed_at` | `AddedKey.java:80`. Only a block's fence gets the last (`Fences.java:100`). |
| `ALTER TABLE` in blocks | `Definitions.java:73`, `BlockCommit.java:167`. A lone one is the old command. |
| `UPDATE` of a key; temporary views | `WriteBinder.java:241`; `Definitions.java:339` |
| Reads per second | `Loads.java:118`. The listing only repeats the report. |
| Sliding windows; `least_lead_micros`, `ahead_micros` | Only the exchange and atomic commits send them. |
| Log entries without wide rows | A follower of 0.5 reads a row that its entry lacks. |
| `wrong_until` and `late`, dropped without `reserved` | 0.5 has neither. |
