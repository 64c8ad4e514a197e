# Tests and promises that are weaker than in 0.6.0

A reviewer (a model) who had written none of them read the changes to the tests, up to dc997821. It ran nothing. Three of its finds are mended: the verdict on overlapping blocks,
the two tests that no longer swept, and a lost assertion of `FailedCommitsTest`. These are left.

| test | what it no longer checks | to restore it |
| --- | --- | --- |
| `Simulation.runWithMigrations` | It takes over 14 of the old seeds, which lose their ordeals and the checks of given-up servers, false losses and samples set aside. | Run the rest of `runFaults` after the migrations, and count those. |
| The gates of the upgrade | `ClosedGatesTest` has no positive control. Nothing tests the refusals of locks, or of rows beside a swap, under version 0.6. `HistoryChangesTest` runs only under 0.7. | Assert them on the stored folder of 0.6, before and after `finish_upgrade`. |
| `EstimatesGate` | Any `55000` counts as a proper refusal, in the old sections too. | Allow only a missing sample, in the hard sections. |
| Swept `DELETE`s | No test reaches one in a default session. | One of a million rows, and one on a full disk. |
| `WitnessTest` | Its random rollbacks never meet an abridged witness. | About 400 steps. |
| `ImplicitTransactionsTest` | One overlap rests on a sleep. `LostLocksTest` has only blocks. | Wait for the statement to show, and add a query string and a pipeline. |
| `BlocksTest`, `FailedCommitsTest` | A `COMMIT` straight after a rival's `TRUNCATE`, and a `DROP` beside a rival's. They can still happen after 20 s. | Rows of `LostLocksTest`. |
| `LiveSchemaTest` | Its Java writer overwrites, after the rename, the rows that the last query is about. | Query before the rename too. |
| `ClientHoldTest`, `ReleasedViewsTest`, `SampleVersionsTest`, `UnfinishedUpgradeTest` | Each lost a case that still applies, with a gate of 0.6 or the new urgency of stages. | Put it back. |

**Promises.** A query string can now give `53000`, `40P01`, `0A000` or `53200` where it committed early or was repaired. A lone `DELETE` of under a million rows has a commit's limits.
DDL fails an open writer after 20 s, and `SERIALIZABLE` limits reads after a write. [The locks](transaction-locks.md) give the reasons. A rename needs all its table's tablets,
and `read_at` cannot reach across a change of a view, for [these](intervals-of-names.md).
