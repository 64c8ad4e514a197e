# Two machines that were replaced under new names blocked DDL

**Found by** an independent tester (a model).

**How it showed.** Each ran a tablet server and a gateway, and was replaced as the manual said. `ALTER TABLE` then gave `55000` and `CREATE USER` `40003`, until the old names were drained. `cluster status` named no trouble.

**Cause.** To `CatalogSpread`, the old gateways might be cut off with the two old servers, which could renew their leases. Only the error's hint said so.

**Fix.** A gateway that has shut down cleanly says so in a last heartbeat. If it then stays away for `controller.repair_after`, the leader records it as stopped. That heartbeat names the leader's previous answer, so a late one cannot speak for a later process.
The status warns of every other silent gateway, and the manual's steps end with the drain.

Recording it at once was considered, and lost: a copy of the controllers from a stopped cluster would call every gateway stopped.

**Cost.** Two more heartbeats at a gateway's stop. One that was killed still needs the drain, since nothing tells it from one that is cut off. So does one that stopped under cluster version 0.4, or whose leader changed before it was `gone`.
`finish_upgrade` still waits for a gateway that is only stopped, and now also for one whose drain was refused.

**Test.** `CutOffGatewayTest`: `machinesThatWereShutDownHoldNoDdlUpOnceTheyAreGone`, `aFarewellThatArrivesAfterARestartCountsForNothing` and `afterTwoMachinesAreReplacedUnderNewNamesDdlRunsOrTheStatusWarns`.
