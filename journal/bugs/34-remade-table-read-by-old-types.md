# A table that was made again was read by its old types

**Found by** an independent tester (a model), on real processes.

**How it showed.** A gateway's links stalled for a second while a table was dropped and made again with wider types. It then missed rows, and cut a timestamp to its date.

**Cause.** `DROP TABLE` waited for no gateway. It relied on the sealed tablet to tell them, and a key outside the old type's range asks no tablet.

**Fix and cost.** As for [a renamed table](04-gateway-with-an-old-catalog.md): every change to a table, a view or a role succeeds only once no gateway can begin a statement or a login without it.

**Test.** `CutOffGatewayTest.oneThatIsCutOffWithASingleServerHasStoppedByThen`.
