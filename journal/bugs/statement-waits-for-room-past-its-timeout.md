# A statement waited for room in the client past its timeout

**Found by** an independent tester (a model), by reading.

**How it showed.** It was not shown on real processes before the fix. Once 64 MB of writes wait for a dead tablet, a gateway's next statement blocks, and neither a cancel nor `statement_timeout` ends that.

**Cause.** The wait for room could not be interrupted.

**Fix.** `Table.interruptedBy` runs a check every 50 ms of that wait, and the gateway passes its statement's cancellation. Writes that were not yet given fail with its error.

**Cost.** Callers that wait for room no longer keep their order.

**Test.** `AdmissionTest.aCallThatWaitsForRoomEndsWithItsCheck`. No test covers the gateway's use of it. In one run on real processes with paused tablet servers, 90 inserts of 1 MB had a timeout of 1 s:
67 were sent and gave `40003`, and the other 23 gave `57014` within 1.2 s and wrote nothing.
