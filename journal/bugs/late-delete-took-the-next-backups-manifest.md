# A finished drop deleted the next backup's manifest

**Found by** an independent tester (a model), on real processes.

**How it showed.** A tablet server was paused during `drop_backup`, or S3 held its request. Another attempt finished the drop, and a new backup was taken to the same location. The first delete then landed, and the restore gave `58P01`.

**Cause.** The backups of a location share the name `manifest`, and nothing fenced the delete after its check of the id.

**Fix.** A delete leaves a warning for as long as it may yet land. A backup that finds one also writes `manifest.spare`, which stands in for a missing manifest.

A tester of that fix (a model) broke the connection of the first S3 request. The retry was so quick that the warning was removed, since only the elapsed time was looked at. Any retry now leaves it.

**What lost.** `If-Match` on the delete does nothing for folders, and a store may ignore it. A name of its own for each manifest would be a new format.

**Cost.** A few more small requests for a drop, and a listing for a backup. Release 0.4 ignores both files.

**A full store.** A drop that has no room for its warning leaves one for good once it has deleted the parts, since an earlier attempt had no room either. Deleting the parts first lost: an increment may claim them until the manifest is gone. Refusing the drop would leave the store full.

**What is left.** The store gains room between a stalled attempt and the next, or that next one dies just before its warning. Two stalled deletes of one drop could take both copies, if the dropped backup had a spare too.

**Test.** `ChainTest.aBackupOutlivesALateDeleteOfTheManifestBeforeIt`, `soItDoesIfTheStoreWasTooFullForAWarning` and `VerifiedUploadsTest.aDeleteWhoseConnectionBrokeMayYetLand`.
