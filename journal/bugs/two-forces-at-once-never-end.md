# Two forces of one tablet at once never end

**Found by** an independent tester (a model), on real processes, and on the second release too. It is open.

**How it showed.** Both calls ran to their timeouts, though one alone succeeds. After a split each child advises the same call, so a parallel script makes both.

**Cause.** `ForcedRecovery.attempt` begins its wait of 5 s anew whenever the request's id differs.

**Not fixed.** No fix was tried.

**Test.** None.
