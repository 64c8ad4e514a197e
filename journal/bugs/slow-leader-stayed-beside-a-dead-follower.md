# A slow leader of the controllers stayed while one of them was down

**Found by** an independent tester (a model).

**How it showed.** One controller was stopped, and the leader was 700 ms from all servers and gateways. Sample reads stopped for good.

**Cause.** A node complained only if both followers were far quicker than the leader, and a dead one never is.

**Fix.** A node also tells a follower that alone is far quicker. That one counts such complaints while the third controller does not answer it either, so mere nearness still moves no leadership.

**Test.** `SlowLeaderTest.soItDoesWhileTheThirdControllerIsDown`.
