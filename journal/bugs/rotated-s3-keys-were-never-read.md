# Rotated S3 keys were never read

**Found by** an independent tester (a model), on real processes.

**How it showed.** New keys were put in place with `mv`. The servers went on sending the revoked one, and all backups failed until a restart.

**Cause.** The SDK reads the file again only if its date is later than the SDK's own last look.

**Fix.** The file is read for each request.

**Cost.** That small read; not measured.

**Test.** `VerifiedUploadsTest.newKeysAreUsedThoughTheirFileHasAnOlderDate`.
