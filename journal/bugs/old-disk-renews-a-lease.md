# A tablet server on an old disk renewed a cut-off gateway's lease

**Found by** review, and shown on virtual time.

**How it showed.** A gateway was cut off with one tablet server, and `DROP ROLE` succeeded. A second server then started on their side from an old disk. The two were a quorum, and the gateway began statements under its old catalog.

**Cause.** The controllers count on what a server has saved, and a server vouched for its disk after any start.

**Fix.** A server that has not heard the controllers since it started says so. The gateway counts it only once it has answered together with a whole quorum of others, one of which has every change that succeeded.

**Considered.** Having such a server refuse. A rolling restart without controllers would then stop all statements.

**Cost.** Without controllers, a gateway that reaches just two tablet servers, one of which has restarted since it last reached three, refuses statements. That server's replicas cannot rejoin then either, unless a third is in their reach.

**Left.** Two old disks at once can still make a quorum, and so can one in a cluster with no more servers than a quorum.

**Test.** `CutOffGatewayTest`.
