# A long stop rebuilds samples that lack nothing

Open.

**Found by** an independent tester (a model).

**How it shows.** All nodes stop for longer than `tablet.change_log_age`, and the sample servers return last. Both replicas are sent their rows again, and a large sample gives `55000` meanwhile.

**Likely cause.** `ChangeLogTrimmer` moves a log's start to the present time less that age, and so past every frontier.

**Not yet tried.** Move the start only to the newest change that was dropped.

**Test.** `LongStopTest`, marked `@KnownBug`.
