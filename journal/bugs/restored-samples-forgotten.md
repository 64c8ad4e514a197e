# Controllers that went back to the middle of a restore forgot its samples

**Found by** an independent tester (a model), on real processes.

**How it showed.** The controllers' disks were copied during `minitable.restore`, and brought back later. The table had its name and rows, but no samples.

**Cause.** Rates are taken from a node's catalog only if they have a later version. A restored table's had version 0, like those of the table that was staged for it.

**Fix.** The command that finishes a restore gives them version 1. That is in the command itself, so older ones replay as they did.

**Cost.** None.

**Test.** `ForgottenRestoreTest`.
