# Importing a part of a Delta table revived deleted rows

**Found by** an independent tester (a model).

**How it showed.** `import delta/lang=de` loaded files that the table's log had removed, and exited with 0. So did a folder of Spark's streaming sink.

**Cause.** Logs were looked for only below the given path.

**Fix.** Every folder above each file's real path is looked at, which replaces the look below. `_spark_metadata` counts as a log.

**Cost.** A plain file that lies somewhere inside such a table's folder must be moved out of it.

**Test.** `ImportTest.aPartOfATableWithALogIsRefused`.
