# Partitions whose escapes were not UTF-8 became one

**Found by** an independent tester (a model).

**How it showed.** `word=r%E9/` and `word=r%E8/` gave one key, so `--replace` kept one row of two.

**Cause.** The decoder put U+FFFD for what it could not read.

**Fix.** It is strict, and the import stops before it reads a file.

**Cost.** None.

**Test.** `ImportTest.aFolderWhoseEscapesAreNotUtf8IsRefused`.
