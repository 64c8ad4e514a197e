# Servers without their mount decided about backups

**Found by** an independent tester (a model), on real processes.

**How it showed.** A tablet server had an empty folder in place of the share. A backup succeeded on its own disk, a drop succeeded and deleted nothing, and a verification marked an intact backup damaged.

**Cause.** A job kept to one server for all its short tasks, and took its word.

**What failed.** The first fix asked for a second server that sees a backup, and for three misses of a file. Another tester ran two servers on the machine without the share, and the backup was acknowledged again.
The three misses could all be one server's. No fixed number is enough, and nor is a majority: one machine may run most of the servers.

**Fix.** One rule for both (`Agreement`): every server that answers must say the same, and most must answer. A server that misses the plan, or cannot read it, fails the backup. The gateway's log names the silent ones.

**Cost.** Every tablet server reads the plan once for each backup, and one that is unreachable adds up to 10 s. One server without the share fails all backups, even if it holds no tablet. A damaged tablet is read by every server before a verification fails.
With half of the servers silent, a backup or a missing file gives "unavailable" after two minutes. None of it is timed.

**What is left.** If every server that has the share is silent, and most servers share one other disk, nothing tells that disk from the real one. Only that warning shows it.

**Test.** `FaultyStoresTest` and `AgreementTest`.
`AgreementTest.serversWithoutTheShareDoNotVouchForABackupWhileThoseWithItAreSilent` is the `@KnownBug` test of what is left.
