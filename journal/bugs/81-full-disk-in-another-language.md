# In another language, a full disk counted as damage

**Found by** an independent tester (a model), on real processes.

**How it showed.** Sample servers under a German locale set their stores aside when their disks filled, and sample reads failed.

**Cause.** A full disk was known by the words "No space left", which the system translates. The query engine's errors were read in the same way, and an exceeded quota was missed everywhere.

**Fix.** `SystemError` asks the C library for its words for both errors.

**Considered.** Fixing the language in the launcher. A node that is started in another way would lack that.

**Cost.** None. The number of the quota's error is Linux's.

**Test.** `FullDiskLocaleTest`. It is skipped where the system has no German messages.
