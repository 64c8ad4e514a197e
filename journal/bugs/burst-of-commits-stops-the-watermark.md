# A burst of commits stopped the watermark for minutes

**Found by** an independent tester (a model). One Java program gave 60,000 commits of four rows without waiting. 675 and 316 succeeded in two runs, and the sample
was still stuck a minute after the program had ended. An aborted commit with DDL also stopped a watermark while its rows were written to a file.

**Cause.** Commits passed all overload control, so some parts were held while their siblings stood in line. Each then asked a home that had no part yet, which aborts in doubt.
Such a part stayed held until its rows were in a file of their own, at 20 to 80 files a second.

**Fix.** [Commits are admitted](../admitting-commits.md) by windows in the client, and as ordinary writes at the server. One entry drops a part in doubt, and only its discarding
waits for the file. Small parts share one.

**Cost.** A commit takes one more round at a busy tablet, and fails with `53000` if it waits in its client for the whole timeout. Entries have two new fields, so aborts wait for
their files as before until `finish_upgrade`. A Java client of 0.6 has no window.

**Tests.** `DoubtedPartsTest`, `PartUpkeepTest.aStageThatWouldStandInLineIsNotHeld`, and the bursts and windows of `CrowdedCommitsTest`. `PlantedPartBugTest` takes the tablet's rules out.
