# A store that ignores If-None-Match lost an acknowledged backup

**Found by** an independent tester (a model).

**How it showed.** Two backups to one location both ended as done, and the later manifest replaced the earlier.

**Cause.** The manual demanded conditional writes, and nothing checked them.

**Fix.** A backup creates its marker twice. If the store takes the second, the backup fails with `F0000` before it reads a row.

**Cost.** One more small write for each backup. Such a store takes no more backups, though those in it can still be restored and dropped.

**Test.** `VerifiedUploadsTest.noBackupBeginsInAStoreThatIgnoresIfNoneMatch`.
