# A name that came back passed for unchanged

**Found by** the simulator, in the first runs with migrations, before any release had the check.

**How it showed.** In 7 of 21 seeds, a read by name had the rows of the table that the name had meant before and after, but not at the read's timestamp.

**Cause.** A statement looks up its names again once it has pinned. It compared only names, so two swaps cancelled out. It also passed a table that was gone, though that may have been renamed first.

**Fix.** It compares starts too, and a table that is gone has ended.

**Cost.** A query whose table is truncated just after the pin starts over.

**Test.** The seeds of `SimulationTest` that have migrations, which share `Catalog.hasEnded` with the gateway.
