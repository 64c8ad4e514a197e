# A gateway without controllers admitted a dropped user

**Found by** review, and shown on real processes by an independent tester (a model).

**How it showed.** A gateway was paused during `DROP ROLE`, and the controllers when it resumed. The user's old session and a new login both deleted rows.

**Cause.** Role commands waited for no gateway, and a login fell back on whatever catalog the gateway had.

**Fix and cost.** As for [a renamed table](04-gateway-with-an-old-catalog.md): every change to a table, a view or a role succeeds only once no gateway can begin a statement or a login without it.

**Test.** `CutOffGatewayTest.oneThatSleptMustAskBeforeItGoesOn`.
