# A local cluster that grew to three tablet servers kept one replica

**Found by** an independent tester (a model). After `cluster start --tablet-servers 1` and then `3`, new and old tablets were `ready` on one server, and one lost disk lost them.

**Cause.** A small layout gives the controllers `controller.tablet_replicas=1` by itself. They were running, so they kept it, and nothing said so.

**Fix.** `cluster start` compares each running controller's arguments with the layout. Once the new servers are up, it restarts in turn those that still keep one replica. The
ordinary repair then gives the old tablets three. It goes by the process and not by the recorded layout, so a start that was interrupted is finished by the next.

Refusing to grow a running cluster was the other choice, but the manual says that it can. The manual now also says that a cluster of under three servers keeps one replica.

**Cost.** One or two elections of the controllers, once.

**Test.** `CommandLineTest.aClusterThatGrowsToThreeTabletServersKeepsThreeReplicas`.
