# The promises and tests that the speed work weakened

An independent reviewer (a model), who wrote none of the changes, compared 35a0ff55 with 255f98a1. It only read the code and ran nothing, so no case below has been reproduced. Lines are those of 35a0ff55.

## A kept result can stay wrong

A change of replica used to replace that shard's part of a gateway's result. Now any replica adds [differences](differences.md) to it, and only `wrong_until` tells the gateway that its rows were wrong (`Visit.java:189`).
A result that is refreshed has no age limit (`ShapeCache.java:125`). So in each case below, a panel stays wrong for as long as it is refreshed within the retention, while every replica is right and audits find nothing.
Each needs a fault that the guarantees already exclude, but on 255f98a1 the error ended with the wrong replica's use.

| case | why nobody is told |
| --- | --- |
| A replica serves a wrong row. Before an audit, it is lost, moved or set aside as damaged. Or the row is overwritten, and the right replica subtracts the right value. | Only an audit's repair sets the mark (`ShardReplica.java:296`). `docs/guarantees.md:88` says that the wrong answers end with an audit, which no longer holds. |
| An audit repairs a replica, whose server dies before its next report. Or the server restarts and the controllers' leader changes, both between two refreshes. | The mark is only in the memory of that replica (`ShardReplica.java:51`) and of the leader that heard it (`Reports.java:29`). A new leader also gives watermarks without it until that replica reports. |
| A tablet is rolled back. The one replica that had the lost writes has served them, and dies before it notices. The controllers had not seen them. | Only listed losses count (`WatermarkKeeper.java:341`), and this one is never listed. The same holds if all nodes but a gateway go back. Even a loss that is listed is counted until then. |

Building each result anew after some time, such as the audit's interval, would bound all three. Replicating the mark would narrow only the second.
Since this review, [digests](digests.md) have ended all three.

No new wrong answer was found for these:

- **A force** makes new bands, which are filled as of the tablets' settled time (`Backfill.java:207`). An older baseline is out of their reach (`ShardView.hasHistoryOf`), and listed losses raise the mark.
- **A restore from a backup** makes a new table id, which is part of a result's key (`StandingResults.java:137`).
- **A controllers' failover by itself** keeps the losses, which are replicated.

## Tests

| test | verdict | needed? | as strict a replacement? |
| --- | --- | --- | --- |
| `StandingResultsTest.java:355` | **Weaker.** The reloaded table had other rows at old timestamps, unannounced. It now has only later ones, and says where its history begins. | Yes: the product would fail the old case, for the reason above. | No. Line 324 sets the mark by hand. `SampleShardsTest` and `LostHistoryTest` check only that the keeper gives it. No test follows it into an answer. |
| `StandingResultsTest.java:414` | **Weaker.** A repeat may read 312 rows, not 156. | In part: 169 were seen. | No |
| `AutomaticAccuracyTest.java:261` | **Weaker.** Blank cells are skipped without a limit, and a day with blanks counts as answered at lines 49 and 71. | The skip is. Counting such days is not. | No |
| `EstimateCheck.java:76`, `:103` | **Weaker.** Under half of the figures may be blank. Only a count's blank is checked, and against the limit that the server's own notice names (`SampleReader.java:152`). | Blanks are. The limit could come from the plan. | For counts only. Shown figures are checked as before. |
| `EstimatesGate.java:201`, `:223`; `ask.py:163`, `:223` | **Weaker** under `auto`. A blank is no miss, and a rough answer gets the allowance for small figures. No threshold changed, here or in `verdict.py`. | Yes | Mostly. Blanks count against usefulness. The gate has two more sections and six more eased judges, each of which must break its own limit. |
| `Rescuer.java:200` | **Weaker.** Whenever the cluster is not whole and nothing can be forced, the operator recovers or discards forgotten tables. A stall that this ends used to fail the run (seed 4900091). | The stall was documented (`docs/recovery.md:75`), not mended. | No. It does not check that a held part is the cause. |
| `SilentReplicasTest.java:126` | **Weaker.** A busy replica's twin is now asked too, though not to scan. A late scan may be doubled. | Yes, for hedging | Yes: line 186 bounds the hedges. |
| `RocksStoreTest.java:148` | The first flush has no lower bound. | It could be a quarter of the buffer. | Yes: the second flush has the old bounds. |
| `PairsTest.java:27` | The readers that catch up are gone. | Yes, with the feature | Yes: contents and size are checked. |
| `AutomaticRateTest.java:625` | One refusal is now an answer. | Yes | Yes: it names the blank cells. |
| `released-numbers.txt` | `GroupsVersion` is dropped. | Yes, with the message | Yes: both fields that held it are reserved, and still listed. |
| `BadMachineTest.java:64` | Stricter. It no longer demands harm, but an age under 250 ms throughout, and that the leaders leave. | Yes | |
| `PlantedBug` | Fifteen new seeds, for the same bugs. | Yes: the simulator has a new fault. | Yes |

Since this review, `Rescuer` touches a forgotten table in a cluster that is not whole only if that is the home of a held part with sampled rows, or no other table is left.

The other changed tests and fixtures follow renamed code, or check more.

## Promises

| where | what is weaker |
| --- | --- |
| `docs/guarantees.md:88` | The text is the same, but is no longer true of kept results, as above. |
| `docs/guarantees.md:50`, `docs/analysts.md:48` | `auto` gives NULL for a rough figure, where it refused the query. Only a notice or `minitable_error` tells that from a true NULL, so an alert can miss it. The new rate `best` has intervals that allow for no outlier. |
| `docs/analysts.md:48` | Only a query's own conditions now send it straight to the source. A join that names few keys may get an estimate, where it was exact. |
| `docs/analysts.md:106` | A first query waits for the scan of outliers only if it may end in time. |
| `docs/analysts.md` | It no longer says that a connection's sample reads wait for the time of an exact answer that had no watermark. |
| `docs/guarantees.md`, Availability | It lacks the stall by a forgotten table's open commits, which needs an operator. |
| `docs/upgrading.md` | Unchanged. It does not say that every shard's answer is whole until `finish_upgrade`. The changelog does. |

## Beside nodes of 0.5

Nothing ungated was found. `RollingUpgradeTest` runs this build beside a patched copy of it, so it does not test the last two rows.

| what | why it is safe |
| --- | --- |
| Baselines, signed totals, `wrong_until` | `Visit.java:194`, `:227`; `WatermarkKeeper.java:340`; `FrontierReporter.java:202` |
| Partitions, `max_values`, `HASH_BUCKET` | All are behind `Exchange.java:47`. |
| Tails' methods and fields | `TailCopies.java:35`, `TailFetcher.java:102`, `TableTails.java:368` |
| Beats' fields, `late` | `Ticker.java:123`, `LateWatch.java:126`, `TabletRole.java:205` |
| Panels' list, unstarted tablets, the two new functions | `PanelStatistics.java:141`, `Forces.java:50`, `Builtins.java:62` |
| `only_parts`, `known_abandoned_count` | Only atomic commits set them. |
| An old gateway, a new sample server | `KnownFields` skips the reserved `Subscription` field 1. The answer is whole, in the old layout. Of its missing version, 0.5 uses only the count of groups, as a hint of size. |
| A new gateway, an old sample server | It sends only `max_groups`, gets a whole answer, and skips the reserved `GroupChanges` field 1. |
