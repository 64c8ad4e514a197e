# Alembic could never replace a view

**Found by** an independent tester (a model).

**How it showed.** Alembic updates its version table in each revision's block. A block that replaced a view, or swapped tables, and wrote to an older table gave `0A000`.

**Cause.** The refusal kept statements that were bound before from reading the old meaning beside the block's rows.

**Fix.** Those rows are shown only once every gateway has the new catalog, and a statement looks up its names again once it has pinned. The refusal is left only until the upgrade is finished.

**Cost.** If a gateway dies just then, the rows and their watermark wait for its lease of 3 s.

**Test.** `DefinitionsInBlocksTest.noQuerySeesANameThatABlockHasSwappedBesideTheRowsOfAnother`, which replaces the two cases that expected the refusal.
