# One controller's wrong date could move the clock for good

**Found by** review, and shown on virtual time. After a restart of all controllers, a leader whose questions to the others timed out started the clock at its own date. The clock never goes back.

**Fix.** It starts above the ceiling then, and leaps once most controllers agree on a date.

**Cost.** Until then timestamps are behind the date by the length of the outage. Ages stay right.

**Left.** A group of one, as after a force while the others are down, has no other date and uses its own. Starting from its ceiling was considered, and lost: only the date takes a forced controller past the ids and timestamps that it has forgotten, if the other nodes have restarted too.

**Test.** `RestartedControllersTest.aLeaderThatHearsNoOtherDateDoesNotSetTheClockByItsOwn`.
