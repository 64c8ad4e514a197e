# `ScaleRunTest` passed by rounding

**Found by** review. It asked that each added server cost the controllers under 6 messages a second, and measured 5.999…, after its window had been lengthened to get there.

**Cause.** The limit had no reason, and the figure mixed two things: what timers send, which is fixed, and reports of lineages, which depend on the servers that the clients happened to write to.

**Fix.** Each has its own limit. The timers' is the sum of their rates, 5.6, and they measure 5.40. The rest measures 0.35, and may be 0.6. Together that allows 0.2 more than before, which is
for the new [check of leaders](19-dead-history-feeds-the-sample.md). A new call as rare as every 10 s now fails the test, and its comment says what each part is.

A first guess of 5.2 for the timers forgot the catalog's long poll, and had the arbiter's rate wrong.

**Cost.** None.
