# In another language, a full disk counts as damage

**Open.** Found by an independent tester (a model), on real processes.

**How it shows.** Sample servers under a German locale set their stores aside when their disks filled, and sample reads failed.

**Cause.** `MinitableException.comesFromFullDisk` looks for the words "No space left", which the system translates. By reading, `EngineErrors` does the same, and an exceeded quota is missed too.

**What a fix needs.** The words must come from the system itself, or the process must fix the language of its messages. No fix has been tried.

**Test.** `FullDiskLocaleTest`, expected to fail. It is skipped where the system has no German messages.
