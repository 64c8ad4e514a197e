# TRUNCATE, DROP and CREATE succeeded while the old tablet took writes

**Found by** an independent tester (a model), on real processes.

**How it showed.** A gateway was cut off with two of a tablet's servers. `TRUNCATE` waited for the seal, and `DROP TABLE` and `CREATE TABLE` came from another
connection. All three succeeded, and 50 inserts that the far gateway then acknowledged were lost.

**Cause.** The generation that `TRUNCATE` had made had no started tablet, so the drop forgot it at once, with its link to the unsealed one before it. Both waits took
a forgotten generation for a sealed one.

**Fix.** A retired generation stays until those before it are sealed. A drop that finds no table waits for any unsealed one of that name before it says so,
which covers a repeated `DROP TABLE IF EXISTS`. `CREATE TABLE`, `CREATE VIEW` and a rename do not take such a name. Older log entries lack the flag that
asks for this, and replay as they did.

**Cost.** After a `DROP TABLE` that failed with `40003`, the name stays in use until the tablet is back or forced.

**Test.** `SealingTest`.
