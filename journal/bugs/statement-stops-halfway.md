# A statement wrote to some tablets, though another was down

**Found by** review.

**How it showed.** One tablet had no majority, or a full disk. A large statement wrote a part of its rows to the others, and ended with `40003`.

**Cause.** Nothing asked the tablets before the first write.

**Fix.** A statement of more than 4,096 rows first sends each of its tablets a write that cannot apply (`TrialWrites`). If one refuses, nothing is written, and the error says so.
A block's commit sends none, since its rounds could not be tried together, and it has a safe order instead.

**What is left.** A smaller statement, or a fault that begins later, can still leave a part, and so can a large `DELETE` that loses its snapshot. Each ends with `40003`. Only a commit across tablets would end that.
Trying every statement would double the commits of an ordinary batch, and waiting without a limit would hold the gateway's memory for as long as the tablet is down.

**Open.** An independent tester (a model) found that the trials go by the gateway's routes, which only redirects refresh. After a split they can miss the new half, and 5,000 of 10,000 rows stayed, with `40003`.
Asking the controllers each time would stall large statements while those are down. Trying the lowest and the highest key of each known tablet, until the routes stop changing, is untried. This has no test.

**Cost.** One more commit on each tablet, and one more pass over the spool. Speed was not measured.
`CrowdsTest` had timed out twice with this and the fix of [rival readers](reader-waited-for-its-own-pins.md), on a crowded machine. Run side by side with four times as much work as cores, it passed in 347 s with them and 356 s without.
The logs of the two timeouts are gone. The likely cause is a limit on the time of the whole class, which takes 251 s on a quiet machine and had not ended after 526 s with eight times as much work as cores.

**Test.** `HalfwayStatementsTest`, in which `aSmallOneWritesNothingEither` is marked `@KnownBug`. `ExpiryTest` has the `40003` of a large `DELETE`.
