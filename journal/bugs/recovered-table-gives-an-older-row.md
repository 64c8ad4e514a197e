# A recovered table gave an older row in one simulator run

**Found by** the simulator: seed 31000107, one of 1,500, on a build between commits f84f1ed8 and 1445afe7. Later builds take other steps with that seed.

**How it showed.** The judge said `key 0 of table 23125392648: no row at the time explains Read[...]`.

**What its replay shows.** Every node's disk was copied at about 10 s. The key was then updated twice and deleted, and its table was truncated at 15 s. At 32 s all eleven
nodes came back from the copies. Nodes still remembered the later catalog, so the old generation was listed in `kept_data` as one whose truncation was forgotten. Once it was recovered,
the key had its value from the time of the copies.

**Cause.** All the disks that had the three later writes went back together, which loses them. No loss was listed, since the witnesses of that generation had gone back too.
The judge excuses only what is listed, so it failed. This reading is from the steps and the logs, and was not confirmed by a staged test.

**Left.** The forgotten truncation is itself evidence that the generation went on. `recover_table` could list a loss from the copies' last write, or say so in a notice.

**Test.** None.
