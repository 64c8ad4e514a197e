# After a new leader, nodes that had long been dead blocked `CREATE TABLE`

**Found by** an independent tester (a model), on real processes. The fix of [the old catalog](04-gateway-with-an-old-catalog.md) had caused it.

**How it showed.** With a gateway and two tablet servers dead, `CREATE TABLE` worked until the controllers' leader restarted. Then it gave `55000`.

**Cause.** Only the leader knew which catalog version every gateway had confirmed. The next took the dead nodes to have none.

**Fix.** That version is in the replicated state.

**Cost.** One more entry in the controllers' log for each change of meaning, which nobody waits for.

**Left.** A new change, such as a `TRUNCATE`, still fails in that state until the dead gateway is drained, since it may only be cut off.

**Test.** `CutOffGatewayTest.aNewLeaderKnowsWhatTheDeadHadConfirmed`.
