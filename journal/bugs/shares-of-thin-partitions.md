# Deciles within thin partitions were nine times off

**Found by** an independent tester (a model).

**How it showed.** At 1%, with hosts of 20 pages, the pages in each host's first `ntile(10)` were 275,800 for 30,000, with no notice. `percent_rank` and `cume_dist` did the same.

**Cause.** A row's share of its partition was taken to be the same in a sample. A host's only sampled page is always in its first decile.

**Fix.** These windows get the check for thin groups, with each tile as a group, or each tenth where there are no tiles. The error of one row in a partition adds up over partitions, so a window
with no partition needs only a row for each tile. The check applies to listings too.

**Cost.** Deciles need 100 sampled rows in the partitions that hold 95% of the rows. The gateway counts the partitions once more. Not timed.

**Test.** Five cases of `DerivedEstimatesTest.whatWouldMisleadIsRefused`, which failed before.
