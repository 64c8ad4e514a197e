# A server without its mount decided about backups

**Found by** an independent tester (a model), on real processes.

**How it showed.** One tablet server had an empty folder in place of the share. A backup succeeded on its own disk, a drop succeeded and deleted nothing, and a verification marked an intact backup damaged.

**Cause.** A job kept to one server for all its short tasks, and took its word.

**Fix.** A backup is finished only if a second server sees it, or none says that it does not. A file counts as missing or damaged only once three servers have been asked.

**Cost.** Two more reads of the plan for each backup. A damaged tablet is read up to three times.

**What is left.** If no server that answers has the share, nothing tells its folder from the real one.

**Test.** `FaultyStoresTest`.
