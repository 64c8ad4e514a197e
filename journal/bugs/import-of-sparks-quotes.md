# `import` could not read the quotes in Spark's CSV

**Found by** an independent tester (a model), with Spark.

**How it showed.** `"The \"best\" page"` was refused, and the option that the hint named stored the outer quotes and the backslashes.

**Cause.** Only doubled quotes were read.

**Fix.** `--backslash-escapes`, which the hints name. The CSV library's escape character also applies outside quotes and before letters, and would have
turned Spark's `C:\new` into two lines. So the text is translated before it is parsed.

**Cost.** None without the option.

**Test.** `ImportTest.anOptionSettlesWhatTheFileLeavesOpen`.
