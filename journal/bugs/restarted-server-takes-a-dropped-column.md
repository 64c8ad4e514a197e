# A restarted tablet server took values for a dropped column

**Found by** an independent tester (a model).

**How it showed.** The cluster was stopped after a `DROP COLUMN`, and its tablet servers came up first. A Java client's put with a value for the column was acknowledged, and the value could not be read.

**Cause.** The check used the node's catalog, and a node has none until the controllers answer.

**Fix.** After each `ALTER TABLE` a tablet's leader puts the columns in its log at the next tick, and the tablet keeps them in its record. A leader uses the newer of those and its catalog's (`TableColumns`).

**Options that lost.** Refusing writes until there is a catalog would make them need the controllers. A catalog on each node's disk misses the server that was down during the change.

`ALTER TABLE` at first did not wait for that entry, so servers that stopped just after it still took the values. Leaders now report what they have logged, and it waits for all.
A drop fails with `40003` if one has not within 20 s. Other changes wait only for tablets that have a leader.

**The same kind,** found by review. A tablet server confirmed a catalog before it had saved it, or though it could not, and after a restart vouched to a gateway for the older one on its disk.
A change that does without a gateway's word now counts only on saved catalogs. A failed save is tried again at each heartbeat.

**Cost.** One log entry for each tablet and `ALTER TABLE`, also once after the upgrade, and the schema in each such tablet's record. Each `ALTER TABLE` takes up to a tick longer, which was not measured.
Each node makes one more call for each version of the catalog.

**Defaults had the same gap,** found by review. A change of a default, or a new column with one that is not a constant, succeeded though a tablet had no leader. Servers that had not heard of it could then elect one, and
wrote rows of an open `Table` without that default. Nothing that they hold can tell them, so such a change now ends like a drop, with `40003` after 20 s. So does a statement that finds nothing to change in a table
with a dropped column or such a default, since it may be a repeat. A constant default of a new column needs no tablet, and still does not wait.

**Test.** `DroppedColumnTest`, which replaces an expected failure that had no controllers to wait. `CutOffGatewayTest.serversThatHaveNotSavedAChangeDoNotCount`.
`ClientWritesTest.aServerThatHasNoCatalogYetRefusesValuesForADroppedColumn`.
