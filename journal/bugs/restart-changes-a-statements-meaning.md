# A statement that started over came to mean something else

**Found by** an independent tester (a model), in the fix for statements that span a `DROP COLUMN`.

**How it showed.** An `INSERT` without a list of columns spanned the manual's recipe for changing a type, and stored two columns swapped. An `ALTER TABLE` was refused because another table had taken its name, and then dropped that table's column.

**Cause.** Those refusals have the codes of an old catalog, so the gateway bound the text anew.

**Fix.** A running statement says in which catalogs it may start over. An `INSERT` needs its tables' columns in their positions, and an `ALTER TABLE` its name to mean the same table.

**Cost.** Such statements end with `42703` or `55000`. So does an `INSERT … SELECT` that names its source's dropped column, though it could have started over.

**Test.** `StatementsAcrossDropsTest.aSlowStatementStartsOverWithTheColumnThatHasTheNameNow`, and `CheckedKeysTest.aTableThatTakesTheNameDuringTheScanIsNotAlteredUnchecked`.
