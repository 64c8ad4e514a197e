# `salvage` prints nothing once the table's name has passed to another

**Found by** an independent tester (a model), on real processes.

**How it showed.** A damaged store had the last copy of 19,851 rows. After `DROP TABLE` and a restore, or after `TRUNCATE`, `salvage --table` printed the header and exited with 0.
Moved off its node, as `drain_node` advises, the store could not be read at all. A kept log file gave Java's `ZipException`.

**Cause.** The table's id and columns came from the node's present catalog, and finding no tablet was no error.

**Fix.** Before a node lists such a store or replaces its catalog, it links the catalog into the store's folder. `salvage` takes the table of that name, in the present catalog or the kept one, of which the store has a tablet.
If there is none, it fails with `42P01`.

**Cost.** A listing of the data folder at each change of the catalog; not timed.

**Left.** A store that an earlier release set aside gets its catalog at the upgrade. A table that was dropped before then cannot be read from it, and `salvage` says so.

**Test.** `SalvageTest`.
