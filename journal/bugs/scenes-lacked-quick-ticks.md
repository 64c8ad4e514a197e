# The simulator mostly ran without the default ticks

**Found by** review.

**Cause.** Quick ticks make a run about twice as dear. So scenes had none, and one in eight of the test suite's seeds had the default. `StalledLeaderTest` had also come to skip the first writes on disks that turn slow.

**Fix.** Scenes have the default, and so do five seeds in eight. One scene that counts the messages of a tick asks for slow ones. That showed [one bug](drop-column-returned-before-its-fence-was-lifted.md).

**Test.** `StalledLeaderTest.asDisksTurnSlowAWriteIsSentAgainOnlyForAChangeOfLeader` covers the first writes. One of its 40 meets a handover, and is sent 14 times.
