# Two drains at once were both accepted, and hung

**Found by** an independent tester (a model), on real processes.

**How it showed.** With four tablet servers, two `drain_node` calls at once left both nodes `draining` for ever, and `CREATE TABLE` failed.

**Cause.** Each was checked while the other's entry was still on its way through the log. A node without replicas was not checked at all, though another drain might need it.

**Fix.** The leader checks and commits one drain at a time. A new leader has applied all earlier entries before it answers. An empty node is not drained while another drain needs it.

**Cost.** None.

**Test.** `LateCommandsTest.ofTwoDrainsAtOnceOneIsRefusedIfTooFewServersWouldRemain`.
