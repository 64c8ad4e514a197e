# A user with a rate ceiling could not export her sample

**Found by** an independent tester (a model).

**How it showed.** `export --sample 10%` under a ceiling of 10% was refused.

**Cause.** `ExportCommand` always set `minitable.sample` to `off`, which `TABLESAMPLE` needs.

**Fix.** Where that is refused, it sets the session's rate to the sample's instead. Such a session reads a small table without samples whole, so the export stops unless the answer names a sample.
Review found that it also gives a view's estimates, and sites where a table has no sample of rows. Both are now refused.

**Cost.** None.

**Test.** `CappedExportTest`, which failed before.
