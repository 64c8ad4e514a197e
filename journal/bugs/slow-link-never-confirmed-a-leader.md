# A slow link to the controllers stopped the watermark, and left fences standing

**Found by** an independent tester (a model).

**How it showed.** Two tablet servers were 600 ms from the controllers. After splits the watermark stopped, and after `DROP COLUMN` so did writes.

**Cause.** `LeaderChecks` and `FenceLifter` gave each attempt 500 ms, and heartbeats have 1 s. So the servers counted as up, but never got those answers.

**Fix.** Both wait as long as a heartbeat does. `FrontierReporter` had the same limit, which it needs for quick failovers, so it waits longer only after two slow reports.

**Cost.** A tablet's new leader can wait 500 ms longer for a controller that has stalled.

**Test.** `FarControllersTest`.
