# Losses that went unreported, or unkept

**Found by** review. None was shown on real processes.

| case | state |
| --- | --- |
| After a second force, a returning replica's file counted only from the first force's time. | Mended. It is compared with the lineages that its keys have now. `ForceLossesTest` |
| A force gave up a child that had a later replica of its own. | Mended. The child is spared. `ForcedSplitsTest` |
| A backup left out a forgotten table, and said nothing. | A notice names the table. It has no route, so it cannot be read until it is recovered. `ForcedRecoveryTest` |
| A sample replica that is 64 branches behind reports no loss. | Not changed. It cannot tell, and a report would nearly always be false. Its store is set aside as `unverified` and listed. The controllers are a witness too, so a loss is missed only if they went back as well. |
| Entries after a hole are given up when they fill half of a full log. | Not changed. The replica stays damaged, does not vote and says so, so nothing is lost unless the tablet is then forced. Keeping them would stop every other tablet on the server. |

**Cost.** None beyond those of the force's own changes.
