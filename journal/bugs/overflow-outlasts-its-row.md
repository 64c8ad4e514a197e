# A kept sum went on overflowing after its row had gone

**Found by** an independent tester (a model), on real processes.

**How it showed.** A second row of 1e308 made a panel fail with `22003`, and so did each refresh after that row was deleted. Also, a kept group went on
showing the key `0` after all its rows had changed to `-0`.

**Cause.** A total is recomputed when much has been removed from it, compared with itself, and nothing is much beside infinity. A gateway looked for `-0`
only in new groups.

**Fix.** A total that is not finite is in doubt once enough has been removed to undo an overflow. Doubting it at any removal would have recomputed every
panel over a stored NaN at each refresh. A shard whose rows have a key of `-0` sends plain rows, which no gateway keeps, and a final step that meets one
starts again and keeps nothing. A check of the keys on the gateway alone missed a group that has both zeros: its key is that of its first row, and the change that removes the last `0` has no `-0` in it.

**Cost.** One fetch after an overflow. A panel that groups by `-0`, as `round(x)` of a negative float can, is scanned at each refresh that removes a row, where that used to depend on which zero came first.

**Test.** `CancellingSumsTest.aRepeatedPanelForgetsAnOverflowAndAZeroWithTheirRows`. In `StandingResultsTest`: `aSumThatHasOverflowedIsRightOnceTheRowHasGone`,
`aGroupShowsAZeroThatOneOfItsRowsStillHas` and `aGroupOfGroupsShowsAZeroThatOneOfThemStillHas`.
