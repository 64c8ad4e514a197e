# Deletes on full disks used up the reserve

**Found by** an independent tester (a model), on real processes.

**How it showed.** After 53100, deletes of sampled rows took every server down to 256 MB free. Then deletes, exact reads and `DROP TABLE` hung, and a restart did not always end it.

**Cause.** Each such delete writes the old row to the change log, and deletes were admitted however little room was left. Under 256 MB no entry was applied, and under 128 MB none was logged, so neither were seals or pins.

**Fix.**

- On a full disk the change log is cut to a sixteenth of the reserve, and deletes wait while they outrun that. Under half of the reserve the replication log gives up what it retains.
- Deletes are [merged down](70-drop-frees-nothing.md) at once, so they free space.
- A group whose voters mostly have under 128 MB takes no writes, and says 53100 rather than hang. Its other entries, which are small, may use the disks down to 8 MB. So a table can still be read and dropped.

**Cost.** A sample replica that lags on a full source needs a snapshot sooner, and so does a tablet replica.

**Left.** With under 8 MB, or too little room to flush what a server has in memory, only freeing space from outside helps.

**Test.** `FullDisksTest`, `FullLogsTest`.
