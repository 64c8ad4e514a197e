# One controller's wrong date could move the clock for good

**Found by** review, and shown on virtual time. After a restart of all controllers, a leader whose questions to the others timed out started the clock at its own date. The clock never goes back.

**Fix.** It starts above the ceiling then, and leaps once most controllers agree on a date.

**Cost.** Until then timestamps are behind the date by the length of the outage. Ages stay right.

**Left.** A group of one, as after a force while the others are down, has no other date and uses its own. Starting from its ceiling was considered, and lost: only the date takes a forced controller past the ids and timestamps that it has forgotten, if the other nodes have restarted too.

**Test.** `RestartedControllersTest.aLeaderThatHearsNoOtherDateDoesNotSetTheClockByItsOwn`. `aControllerThatIsForcedAloneDoesNotSetTheClockByItsOwnDate`, beside it, shows what is left, and is expected to fail.

## A controller's machine that stood still with its date

**Found by** review, and shown on virtual time. The leader's machine stopped for 300 ms, too short for an election, and its date with it. Every node then took the leader's lower reading, and ages were short by that much for good.

**Fix.** A heartbeat carries the time that its node's clock has certainly reached. A leader that is over 10 ms behind that leaps, so earlier watermarks are stale. Until a heartbeat comes, a read's own clock holds the watermark in doubt.

**Cost.** A machine whose monotonic clock gains over 1% makes the clock leap.

**Left.** If every machine stops together with its date, no node's input differs from a run without the stop, so none can answer differently. Setting the dates afterwards ends it.

**Test.** `ClusterClockTest.aLeaderWhoseDateStoodStillTooLearnsItFromANodeThatKeptRunning`, and the expected failure beside it.

## A lead within a tablet server's clock error

**Open.** It was shown on virtual time. A tablet server had not heard from the controllers for 100 s, so its bounds were 200 ms wide. A request carried a timestamp 80 ms ahead of the clock, and ages were then 74 ms short.
Such a timestamp can only come from a tablet that followed a forgotten clock, and is refused for 30 s after the break.

| option, compared by argument and not built | verdict |
| --- | --- |
| Hold the answer until the lower bound has passed the timestamp. | Honest timestamps fall in that width all the time. A server without controllers would delay each write by a millisecond for every second of its outage. |
| Begin the tablet's era anew. | Its table would have no watermark while that server is written to. |
| Let clients carry each timestamp's era. | It costs no wait, but is not enough alone. Timestamps also come with pins and with peers' floors. And the tablet's next entries count on from the doubtful one, within the same error, so it would have to stay without an era until it knew that time to be reached. |

**Test.** `CarriedLeadTest.aLeadWithinTheErrorOfABlurredClockUnderstatesNoAge`, which is expected to fail.
