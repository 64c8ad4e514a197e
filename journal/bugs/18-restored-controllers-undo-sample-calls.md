# Restored controllers undid create_sample and drop_sample

**Found by** review, and shown on real processes by an independent tester (a model).

**How it showed.** After all controllers came back from old copies, a sample that had been made was gone, one that had been dropped was back, and nothing was listed.

**Cause.** They took columns, views and roles from a node's catalog, but not sample rates, since nothing said which side's were newer.

**Fix.** A table records the catalog version that last changed its rates, and the newer side wins. Bands that are still read stay. A forgotten one is built again under a new id.
Catalogs in older log entries have no such version, and replay as they did.

**Cost.** A new field in the catalog.

**What is left.** Rates that are changed again before any node has reminded the controllers are [joined with the forgotten ones](changes-on-restored-controllers.md). Pins are still forgotten, which lets a boundary merge away and loses no data.

**Test.** `OneHistoryTest.forgottenSampleCallsKeepTheirEffect`.
