# An import that was stopped halfway said nothing

**Found by** an independent tester (a model).

**How it showed.** SIGTERM left 90,112 of 400,000 rows, and no message.

**Cause.** Only errors reached the code that tells the outcome.

**Fix.** A shutdown hook says that rows may have been written, for as long as files are loading.

**Cost.** None.

**Test.** `ImportTest.anImportThatIsStoppedSaysSo`.
