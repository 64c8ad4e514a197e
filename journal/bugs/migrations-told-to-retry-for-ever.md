# Two migrations were told to retry for ever

**Found by** independent testers (models).

**How it showed.** With no other session, `COMMIT` always gave `40001` for a block that added a column and dropped another beside a history, and for one that altered, truncated and filled a table.

**Cause.** Both steps passed their statements' checks, and the commit took their failure for a rival's doing. The block's own catalog unlinked a history at the first `ALTER`, and a truncation hid that the table had been altered.

**Fix.** The history follows the block's columns, so the drop gives `2BP01` at once, and commits with `CASCADE`. The `INSERT` gives the `0A000` that the manual has for a table that the block has altered.

**Cost.** None.

**Test.** `DefinitionsInBlocksTest.aStepThatWouldHarmAHistoryFailsAtOnceAfterAnAlteration` and `aRefusedBlockLeavesNothing`.
