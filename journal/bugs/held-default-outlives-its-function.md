# A buffered block made a table whose default's function was gone

**Found by** an independent tester (a model).

**How it showed.** A block made a table with `DEFAULT f()`, and another session dropped `f` before the commit. Every insert then gave `42883`.

**Cause.** `DROP FUNCTION` sees only the tables of the catalog, and the commit did not look at defaults.

**Fix.** The commit binds the defaults again, and fails with `40001` unless they call the same functions. That covers a new overload too.

**Test.** `FailedCommitsTest.aNewDefaultMustStillCallTheSameFunction`.
