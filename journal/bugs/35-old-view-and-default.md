# A cut-off gateway went on using an old view or default

**Found by** review, and shown on real processes by an independent tester (a model).

**How it showed.** In a partition, a view was replaced and a default changed, with only a notice. The far gateway answered from the old view, deleted by it, and stored the old default.

**Cause.** The statements succeeded once the silent gateway counted as down.

**Fix and cost.** As for [a renamed table](04-gateway-with-an-old-catalog.md): every change to a table, a view or a role succeeds only once no gateway can begin a statement or a login without it.

**Test.** `CutOffGatewayTest.nothingSucceedsWhileOneCanGoOnWithAQuorumOfServers`.
