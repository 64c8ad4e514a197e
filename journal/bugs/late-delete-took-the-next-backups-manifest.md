# A finished drop deleted the next backup's manifest

**Found by** an independent tester (a model), on real processes.

**How it showed.** A tablet server was paused during `drop_backup`, or S3 held its request. Another attempt finished the drop, and a new backup was taken to the same location. The first delete then landed, and the restore gave `58P01`.

**Cause.** The backups of a location share the name `manifest`, and nothing fenced the delete after its check of the id.

**Fix.** A delete leaves a warning for as long as it may yet land. A backup that finds one also writes `manifest.spare`, which stands in for a missing manifest.

A tester of that fix (a model) broke the connection of the first S3 request. The retry was so quick that the warning was removed, since only the elapsed time was looked at. Any retry now leaves it.

**What lost.** `If-Match` on the delete does nothing for folders, and a store may ignore it. A name of its own for each manifest would be a new format.

**Cost.** A few more small requests for a drop, and a listing for a backup. Release 0.4 ignores both files.

**What is left.** A store that is too full for the warning is dropped from without it. Two stalled deletes of one drop could take both copies, if the dropped backup had a spare too.

**Test.** `ChainTest.aBackupOutlivesALateDeleteOfTheManifestBeforeIt` and `VerifiedUploadsTest.aDeleteWhoseConnectionBrokeMayYetLand`.
