# The promises and tests that are weaker than 0.5.0's

An independent reviewer (a model), who wrote none of the changes, compared the manual, the tests and the simulator's judges with those of 8a8bca51, mostly by reading, up to dc995c93.
The same reviewer wrote the restored tests and the one fix below, and nobody else has checked those.

## Promises

| 0.5.0 | now |
| --- | --- |
| A write never waits for another session. | It waits for a locked key, and fails with `53000` after 30 s. Exact reads wait for a large commit's drain. |
| A load needs only room in the gateway's spool. | Its keys must fit `tablet.lock_bytes` too, and the tablets' disks must hold its rows twice. [Most loads outside a block](#a-load-that-05-took-was-refused) then go row by row. |
| A Java client of the last release works throughout. | It works, but can starve at a key that commits keep locking. Beside three sessions that updated one of its keys, a client of 0.5 finished one round of 40 writes while they made 221 commits. None was lost or reordered. |
| Every `buffered` block runs during an upgrade. | One that deletes, or changes several tables, gives `0A000` until `finish_upgrade`. |
| A `buffered` commit computes again from a row that a rival changes after its checks. Its `UPDATE` to constants or `DELETE` by key needs only that the row exists. | Each gives `40001` if a rival has changed the row, with nothing written. |
| A statement of over 4,096 rows tries its tablets first, and writes nothing if one is down. | Only if it is atomic. Before `finish_upgrade`, and under `minitable.atomic = off`, it leaves a part, with `40003`. |
| A force loses writes only of its own tablet, and its notice says from when. | It can also take a commit's rows on sound tablets, if it [takes the outcome](lost-homes.md). Those are listed, but not in the notice. |
| Only writes wait for controllers that fail during an erasure. | If they fail just as they decide a commit with DDL, reads of its tables wait too. |
| Each row of a statement or batch has a `_commit_ts` of its own. | They share one. |
| A `timestamp` or `date` expires in UTC. | It expires 12 hours later. A tablet that a server of 0.5 leads still goes by UTC. |
| `auto` answers lists and extremes from a sample, with a notice. A fixed rate shows most distinct counts and totals across sites. | They are [refused or NULL](../docs/accuracy.md#what-passes-without-bounds) far more often. |
| A stored default keeps its meaning. | One that changes the case of `convert_from` follows the collation `"C"` after `finish_upgrade`. |
| A rolling upgrade can start from 0.4. | Nodes and clients of 0.4 are refused. |

## Tests

| test | verdict |
| --- | --- |
| `HalfwayCommitsTest`, `CommitOrderTest`, and the cases of order in `FailedCommitsTest` | Rightly gone with the ordering rules. `StoppedCommitsTest` demands more: that nothing stays. |
| The races of a rival or a cancel with a commit that waits for a paused tablet | Lost. **Restored** in `StoppedCommitsTest`, for blocks and query strings. |
| `HalfwayStatementsTest` | Stricter for atomic statements. That one which goes row by row owns up with `40003` is **restored**. Its trial writes are gone from the product. |
| `InterruptedWritesTest` | It let a dead reload leave tablets that were still starting. **Restored.** It now kills the gateway once the hidden table exists, which may be before any row is sent. `BlockChangesTest` covers the later steps. |
| `BatchesTest`, `WireTest`, `WritesTest`, `IsolationLevelsTest`, `BlocksTest` | As strict. Expectations of a part became ones of nothing, and the old order is still tested under `minitable.atomic = off`. |
| `ForgottenColumnTest` | Stricter: its known bug passes. |
| `CutOffReplicasTest` | The client of the restored servers is now cut off during the moves, since it would hear of them. That is right, and `FormerServersTest` has the other case. The force's wait for unlisted clients had lost its test, though it is still in the product. **Restored.** |
| The `@KnownBug`s of `UnfinishedUpgradeTest`, `ReloadedSamplesTest` and `BiasTest` | Deleted, or in `BiasTest` eased to "not far off", while all three still fail. **Restored,** with their rows in the README. The reload's bug remains only row by row. |
| The other tests of estimates | Where a notice became a refusal, its test demands the refusal. Queries that are now NULL by themselves are checked beside their bounds, against the same values. |
| The simulator's judges | One is eased, with its promise: after a force, `Rescuer` excuses a part on a sound tablet that is listed as in doubt. Such a listing without a disaster still fails the run. They now also check snapshots, whole commits and conserved sums. |
| `PlantedBugTest` | It searches 600 seeds in place of 200, and now demands that the seed pass without the bug. The older bugs are planted in runs without commits, so nothing shows that a run with commits would catch them. Two new ones that few seeds catch are left to scripted tests. |
| The ordeals' demand that commits go on | New. Two rivals at first shared one limit, which about one seed in a hundred missed with slow syncs. Each now has it to itself, which is fair, since they must take turns. The limit for single writes is unchanged. |

## A load that 0.5 took was refused

A commit keeps its keys on the heap of every replica, within `tablet.lock_bytes`. On a local cluster's tablet servers that is 128 MB, or by arithmetic 1.7 million keys of 60 bytes.
A larger `COPY`, `INSERT`, `UPDATE` or `CREATE TABLE AS` failed with `54000`, though no query string that worked in 0.5 was to be refused.

| option | verdict |
| --- | --- |
| Refuse, with a hint | Safe, but it breaks loaders that follow the manual. |
| Keep the locks of large parts on disk | It alone keeps both promises. Not built: every write to such a tablet would need a read. |
| **Go row by row, with a warning** | Chosen for a lone statement, and for a query string that writes to one table without deleting from it. The failed attempt is wasted. |

A block is still refused, now with `53400`. So is a query string that could lose rows by stopping halfway, or that returns its commit's timestamp. `OversizedCommitsTest` has the cases.

## The rolling upgrade

Reading found no new field, request, log entry or stored record that is used before version 0.6. No mixed cluster was run for this check. Two things do reach 0.5:

- A view whose SQL only 0.6 binds, as [before](bugs/new-definitions-bar-the-way-back.md). The binder of 0.5 refuses the one in `UnfinishedUpgradeTest`.
- Behind PgBouncer, a client that sets `minitable.atomic`, or `minitable.transactions = atomic`, carries a `DateStyle` that a gateway of 0.5 cannot read. Such a gateway refuses the `SET` itself too, and ignores a role's setting.

Of 43 query strings that mix writes with DDL, samples, cursors, settings and `_commit_ts`, a finished 0.6 refused only one, which 0.5 refuses too.
A client of 0.5 wrote and read an altered table with collations and a generated column correctly.
