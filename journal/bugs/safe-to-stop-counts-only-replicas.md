# `/safe-to-stop` says 200 to a node that is needed

Open.

**Found by** an independent tester (a model), and the last two forms by review.

**How it shows.** It says so beside a peer with a full disk, to the only relay round a cut link, to the only controller in other nodes' `--join`, to two nodes that ask together, and to the last holder of a forgotten table.

**Likely cause.** `Copies` counts the replicas in service that report themselves healthy. It knows nothing of disks, links or `--join`, and an answer reserves nothing.

**Not yet tried.** Count only replicas that could commit a write without the node, and make a yes a short lease.

**Test.** `SafeToStopTest`, `LoneControllerTest.itIsNotSafeToStopWhileAGatewayKnowsNoOther` and `OneHistoryTest.itIsNotSafeToStopTheLastReplicaOfAForgottenTable`, marked `@KnownBug`.
