# A tablet that had not started counted as sealed

**Found by** an independent tester (a model), by reading, and then shown on virtual time.

**How it showed.** `DROP TABLE` succeeded, and one of the table's tablets then started, and was never sealed. A neighbour's redirect can give a client its route.

**Cause.** The controllers give out no route to a tablet before they have heard that it started, and took that to mean that no client has one.

**Fix.** Once any tablet of a table has started, a drop or a truncation starts the rest and seals them all.

**Cost.** Dropping a table of which some tablets cannot start gives `40003` until they can.

**Test.** `SealingTest.aTabletWhoseStartIsNotKnownIsSealedToo`.
