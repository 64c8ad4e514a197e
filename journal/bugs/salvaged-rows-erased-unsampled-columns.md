# Salvaged rows erased unsampled columns

**Found by** an independent tester (a model), who followed the manual.

**How it showed.** `salvage` printed a sample's rows without `body`. `import --replace` brought 12 lost updates back, and erased all 12 bodies.

**Cause.** `--replace` overwrites whole rows, and gives a missing column its default.

**Fix.** A file with a column `_commit_ts`, which no table can have, holds stored rows. `--replace` then updates only the file's columns, and inserts the rows that are missing, in one block. `salvage` names the columns that it leaves out.

**What lost.** Sparing every missing column, or every unsampled one, would change what the manual promises for other files, and take them off `COPY`.

**Cost.** Such a file goes by batches of statements. It was not timed.

**What is left.** An operator who cuts `_commit_ts` out of the file, against the note, replaces whole rows.

**Test.** `ImportTest.salvagedRowsReplaceOnlyTheColumnsThatTheyHave`.

**The first fix lost values.** An independent tester (a model) gave it JSON Lines, whose first line then decided the columns of all, and a repeated new key, whose first row won. It now serves only CSV, and the last row wins (`ImportTest.aDumpWithCommitTimestampsLosesNoFieldAndNoLaterVersion`).
