# Two forces of one tablet at once never ended

**Found by** an independent tester (a model), on real processes, and on the second release too.

**How it showed.** Both calls ran to their timeouts, though one alone succeeds. After a split each child advises the same call, so a parallel script makes both.

**Cause.** The controllers kept one wait of 5 s for each tablet, and began it anew whenever the request's id differed.

**Fix.** Each request has its own wait. The first to end it forces the tablet, and the others that are waiting get its notice.
Forces are also planned one at a time. Two that were planned together each saw the tablets from before the other, so a parent's could have given up the successor of a child. That is from reading.

**The other calls.** Moves, splits and merges of tablets and of shards, drains, audits and the making and dropping of samples were each made twice at once, and in pairs that contradict each other. All ended.

**Cost.** A force waits for those that are being planned, each for one round of calls to the tablet servers.

**Test.** `CallsAtOnceTest`. Only its first case failed before.
