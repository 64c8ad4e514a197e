# A reload that stopped halfway had lost the old rows

**Found by** review. An independent tester (a model) showed it with full disks.

**How it showed.** A buffered block truncated a table and filled it. The gateway died during the commit, or the disks filled, and the table had a part of its new rows.

**Cause.** The commit erased the table, and then wrote.

**Fix.** `Successors` fills a temporary table before the commit changes anything. The `TRUNCATE` or `DROP` then gives it the name, behind the usual fence. The sweep of temporary tables removes what a dead gateway leaves.

The successor has the samples from the start, so none is built again. A read of them waits for the time of the swap, as after a rename. Nobody gets routes to it until the old tablets are sealed.

A second tester found two faults in the first version. The old table's watermark passed the new rows' timestamps, so a reader that follows `_commit_ts` from its last watermark missed them. After the swap the commit now gives each row a new timestamp, by an empty update. A `REPEATABLE READ` block pinned a successor half filled, and now leaves it out.

A third found that a query which waited for the old table's watermark went on waiting after the swap, for all of `max_staleness`. `WatermarkReader` now stops once a table is gone, and the statement starts over.

**What lost.** Holding the watermark during the filling made the samples stale, which 0.4.0 did not. Reading every `_commit_ts` as at least the time of the swap would have to be done alike in tablets, samples, conditions and backups. Overwriting the rows in place and then deleting the rest needs no command, but leaves a mixture, and cannot change the columns. A drop and a rename are two commands, and the gateway can die between them.

**Cost.** Disks and sample servers hold both generations for a moment. Two fields, under cluster version 0.5: before it a reload goes the old way. Each row is written twice, and its key waits in the spool. A commit that stops after the swap leaves all the new rows, some with the times of the filling, until the block is repeated.
An `ALTER` during the filling fails the commit with `40001`. Speed was not measured.

**Tests.** `InterruptedWritesTest.aGatewayThatDiesDuringAReloadLeavesTheOldRows`, and the two of reloads in `BufferedBlocksTest`.
`ReloadedSamplesTest` has the watermark and the wait.
The rows' times between the swap and the empty updates stayed a known bug, until [a block's DDL became part of its commit](../ddl-in-commits.md). What this page describes is now only the way of a reload before an upgrade is finished, when the older servers [know no other way](../locks-on-disk.md#before-the-upgrade-is-finished). Any other reload is atomic, whatever its size and `minitable.atomic`.
