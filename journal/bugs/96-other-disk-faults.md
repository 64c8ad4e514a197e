# Other faults of disks

**Open.** Found by independent testers (models) and review.

**How it shows.** A store without its `MANIFEST` ends its server at each start. A fast load can fill a disk before tablets move away. A disk that fills during a flush hangs reads. A store that hangs while its log is sound keeps its leaders (seen once).

**Cause.** RocksDB reports a missing `MANIFEST` as an I/O error, and only corruption sets a store aside. Only the log is watched for hangs. The others were not looked into again.

**What a fix needs.** A store that lacks its own files must be set aside, and one that hangs or has stopped must give up its leaders. No fix has been tried.

**Test.** `UnreadableFilesTest.aStoreWithoutItsManifestIsSetAside`, expected to fail. The other three have no test.
