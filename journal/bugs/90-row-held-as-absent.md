# A row could be held as absent while a move brought it

**Found by** review: an independent tester (a model) read it. It was not shown on real processes, but a test of the store shows it.

**How it showed.** A write that is sent to the wrong tablet still has its rows loaded. If a snapshot's file with that key was waiting in line just then, the key was held
as absent for as long as anyone held it. The new replica could apply an entry against no row, and differ from the others.

**Cause.** Held rows follow every batch, but a file is none. They were forgotten when the file joined the line, and could be read again before it had been ingested.

**Fix.** A row is not kept in memory while a file that may have it waits. Whoever needs it gets it from the store.

**Cost.** None worth measuring.

**Test.** `RowLoaderTest.aRowThatIsHeldWhileItsFileWaitsInLineIsNotTakenForAbsent`.
