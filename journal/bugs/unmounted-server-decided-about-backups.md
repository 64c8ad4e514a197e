# Servers without their mount decided about backups

**Found by** an independent tester (a model), on real processes.

**How it showed.** A tablet server had an empty folder in place of the share. A backup succeeded on its own disk, a drop succeeded and deleted nothing, and a verification marked an intact backup damaged.

**Cause.** A job kept to one server for all its short tasks, and took its word.

**What failed.** The first fix asked for a second server that sees a backup, and for three misses of a file. Another tester ran two servers on the machine without the share, and the backup was acknowledged again.
The three misses could all be one server's. No fixed number is enough, and nor is a majority: one machine may run most of the servers.

**Fix.** One rule for both (`Agreement`): every server that answers must say the same. A server that misses the plan, or cannot read it, fails the backup. The gateway's log names the silent ones.

**Cost.** Every tablet server reads the plan once for each backup, and one that is unreachable adds up to 10 s. One server without the share fails all backups, even if it holds no tablet. A damaged tablet is read by every server before a verification fails.
None of it is timed.

**Silent servers.** Those with the share could all be silent while most servers agreed on one other disk. Waiting for every server would stop backups whenever one is down, and waiting for most did stop them while a zone with half of the servers was away, as an independent tester (a model) found.
So each server looks twice a second at what is mounted at its `backup.locations`, and the controllers store that in its description. A job fails with `58030` if all that agree have one disk where a silent server had another (`LastDisks`).
A mark of each server in the share itself was rejected: it would show in listings, and a location that is first set while a server is down would take no backup.

If the silent server is the one that lacked the share, backups fail too, until it is mended or drained. Nothing tells the two cases apart. The rule needs cluster version 0.5.

Review found two gaps in it. A share that was mounted below a folder of `backup.locations` went unseen: now a server also describes up to 32 such mounts, and the lowest above a location counts.
And a server's first heartbeat after a restart erased its disks until it had looked again: now the controllers keep them.

**Test.** `FaultyStoresTest`, `AgreementTest`, `LastDisksTest`, `LocationsTest` and `ControllersTest`. None mounts a share.
