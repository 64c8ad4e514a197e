# Two machines that are replaced under new names block DDL

Open.

**Found by** an independent tester (a model).

**How it shows.** Each ran a tablet server and a gateway, and was replaced as the manual says. `ALTER TABLE` then gives `55000` and `CREATE USER` `40003`, until the old names are drained. `cluster status` names no trouble.

**Likely cause.** To `CatalogSpread`, the old gateways may be cut off with the two old servers, which could renew their leases. Only the error's hint says so.

**Not yet tried.** Warn of such gateways in the status, and add the drain to the manual's steps.

**Test.** `CutOffGatewayTest.afterTwoMachinesAreReplacedUnderNewNamesDdlRunsOrTheStatusWarns`, marked `@KnownBug`.
