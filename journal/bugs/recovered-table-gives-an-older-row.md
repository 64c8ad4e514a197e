# A recovered table lacked writes, and nothing said so

**Found by** the simulator: seed 31000107, one of 1,500, on a build between commits f84f1ed8 and 1445afe7.

**How it showed.** Every node's disk was copied. A key was then updated and deleted, and its table was truncated. The nodes came back from the copies, but one remembered the later catalog,
so the old generation was listed in `kept_data`. Once it was recovered, the key had its value from the time of the copies, and `minitable.lost_writes` was empty. A staged test confirmed that, for `DROP TABLE` too.

**Cause.** Only witnesses listed losses, and those had gone back too. But the forgotten end is evidence itself: it seals the tablets, so unsealed ones are from before it.

**Fix.** `recover_table` lists a loss for such a table before it puts it back, and says so in a notice. `kept_data` warns beforehand.

**Considered.** Beginning the loss at the replicas' last write. They may have been written again since they came back, which would hide the lost writes. So it begins in 1970.

**Cost.** The loss is listed though there is none if the table was not written after the copies, or if its seal never reached the tablets. Nothing that is left tells those apart.

**The same kind,** found by review and then staged. A table whose making and end were both forgotten was kept as one whose making was forgotten, and listed no loss. A reminder now marks kept tables that
its history had ended. If the later catalog comes first, the table is taken for ended since that one did not name it.

**Test.** `RecoveredTableTest`.
