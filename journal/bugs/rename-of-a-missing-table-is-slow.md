# A rename of a missing table took a minute to fail

**Found by** an independent tester (a model), on real processes. The fix of [the old catalog](04-gateway-with-an-old-catalog.md) had caused it.

**How it showed.** Beside another session's stream of DDL, `ALTER TABLE nosuch RENAME TO x` failed after 69 s.

**Cause.** A gateway tries such a statement again while the catalog keeps changing, up to 100 times. Each try waited to hear from every gateway.

**Fix.** A rename of a name that is not in use goes to the log without that wait. If the table is made meanwhile, the wait after the log still applies.

**Cost.** None.

**Test.** `CutOffGatewayTest.aRenameOfNothingWaitsForNoGateway`.
