# A cancelled backup left files

**Found by** an independent tester (a model), on real processes.

**How it showed.** 6 of 8 cancelled backups to S3 left parts behind, with no notice. One to a folder, cancelled very early, left its first file.

**Cause.** The cleaning up listed the bucket once, while servers were still uploading. A backup that was cancelled in its first step was not cleaned up at all.

**Fix.** The cleaning up lists until nothing is left. A server looks for the backup's marker again after each upload, and cleans up itself if that is gone. The first step gets 3 s
to end after a cancel, and is then cleaned up like the rest.

**Cost.** One more small read for each part; not measured.

**What is left.** A part that is in flight goes a moment after the statement has ended, and stays if its server dies in that moment. So does the marker, if the first step hangs for over 3 s.

**Test.** `BackupFilesTest`. The early cancel has no test of its own.
