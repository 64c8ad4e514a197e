# A reload that stopped halfway had lost the old rows

**Found by** review. An independent tester (a model) showed it with full disks.

**How it showed.** A buffered block truncated a table and filled it. The gateway died during the commit, or the disks filled, and the table had a part of its new rows.

**Cause.** The commit erased the table, and then wrote.

**Fix.** `Successors` fills a temporary table before the commit changes anything. The `TRUNCATE` or `DROP` then gives it the name, behind the usual fence. The sweep of temporary tables removes what a dead gateway leaves.

The successor has the samples from the start, so none is built again. A read of them waits for the time of the swap, as after a rename. Nobody gets routes to it until the old tablets are sealed.

A second tester found two faults in the first version. The old table's watermark passed the new rows' timestamps, so it now stands still while it has a successor. A `REPEATABLE READ` block pinned a successor half filled, and now leaves it out.

**What lost.** Overwriting the rows in place and then deleting the rest needs no command, but leaves a mixture, and cannot change the columns. A drop and a rename are two commands, and the gateway can die between them.

**Cost.** Disks and sample servers hold both generations for a moment. Two fields, under cluster version 0.5: before it a reload goes the old way. A filling that outlasts `max_staleness` makes sample reads fail with `72000` until it ends.
An `ALTER` during the filling fails the commit with `40001`. Speed was not measured.

**Tests.** `InterruptedWritesTest.aGatewayThatDiesDuringAReloadLeavesTheOldRows`, and the two of reloads in `BufferedBlocksTest`.
`ReloadedSamplesTest.theyStayFreshWhileTheSuccessorFills` is the `@KnownBug` test of the watermark that stands still.
