# `ScaleRunTest` passed by rounding

**Found by** review. It asked that each added server cost the controllers under 6 messages a second, and measured 5.999…, after its window had been lengthened to get there.

**Cause.** The limit had no reason, and the figure mixed two things: what timers send, which is fixed, and reports of lineages, which depend on the servers that the clients happened to write to.

**Fix.** The timers have a limit of their own: the sum of their rates, 5.6, with the new [check of leaders](19-dead-history-feeds-the-sample.md). They measured 5.40, and the rest 0.35.
The total must still be under 6. A limit of 0.6 for the rest alone was tried first, and an independent tester (a model) showed that it let 6.2 pass.

A first guess of 5.2 for the timers forgot the catalog's long poll, and had the arbiter's rate wrong.

**Cost.** None.
