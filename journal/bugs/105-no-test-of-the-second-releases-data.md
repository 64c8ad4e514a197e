# No test opened what the second release had stored

**Found by** review. CI opened a folder of 162becc, but nothing with the second log format, the column store or a backup.

**Fix.** `formats/make-folder` was run with 50f0e81a, and its archive is kept. The folder was flushed once and then killed, so its logs hold a write, `TRUNCATE`, a rename, `DROP TABLE` and changes of
roles, which must replay as they did. The archive also has a backup of the same state.

**Test.** `StoredFormatsTest` opens the folder and restores the backup. The third release, 363c5914, has its archive too. It is one node with all roles; clusters of several were [tried outside CI](../checks-before-a-release.md).
