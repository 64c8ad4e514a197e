# A kept sum went on overflowing after its row had gone

**Found by** an independent tester (a model), on real processes.

**How it showed.** A second row of 1e308 made a panel fail with `22003`, and so did each refresh after that row was deleted. Also, a kept group went on
showing the key `0` after all its rows had changed to `-0`.

**Cause.** A total is recomputed when much has been removed from it, compared with itself, and nothing is much beside infinity. A gateway looked for `-0`
only in new groups.

**Fix.** A total that is not finite is in doubt once enough has been removed to undo an overflow. Doubting it at any removal would have recomputed every
panel over a stored NaN at each refresh. A `-0` among the keys of a change makes the gateway fetch the groups anew.

**Cost.** One fetch in those cases.

**Test.** `CancellingSumsTest.aRepeatedPanelForgetsAnOverflowAndAZeroWithTheirRows`.
