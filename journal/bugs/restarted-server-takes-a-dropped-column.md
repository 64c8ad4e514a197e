# A restarted tablet server took values for a dropped column

**Found by** an independent tester (a model).

**How it showed.** The cluster was stopped after a `DROP COLUMN`, and its tablet servers came up first. A Java client's put with a value for the column was acknowledged, and the value could not be read.

**Cause.** The check used the node's catalog, and a node has none until the controllers answer.

**Fix.** After each `ALTER TABLE` a tablet's leader puts the columns in its log at the next tick, and the tablet keeps them in its record. A leader uses the newer of those and its catalog's (`TableColumns`).

**Options that lost.** Refusing writes until there is a catalog would make them need the controllers. A catalog on each node's disk misses the server that was down during the change.

**Cost.** One log entry for each tablet and `ALTER TABLE`, also once after the upgrade, and the schema in each such tablet's record.

**What is left.** `ALTER TABLE` does not wait for that entry. A tablet that has no leader from then until its servers restart without controllers still takes such values.

**Test.** `ClientWritesTest.aServerThatHasNoCatalogYetRefusesValuesForADroppedColumn`.
`aTabletThatStoppedAsAColumnWasDroppedRefusesValuesForIt` is expected to fail.
