# `salvage` could not read some kept files

**Found by** an independent tester (a model), on real processes, and review.

**How it showed.** `minitable.kept_data` listed "writes to table 0", which `salvage` refused, as it did the controllers' entries. Those were kept only if they were known to be suspect.

**Cause.** An entry was filed under the table of its first write, and the deletes of an expiry name none. Users' writes in the same entry were hidden with them, and no loss of their table listed the file.

**Fix.** An expiry's deletes are left out, since nobody was promised them. A file of table 0 that 0.4 wrote is compared with every table's losses, and `salvage` prints it by each write's own table.
It prints a controller's entries as changes, and a controller keeps the last 64 files of those that elections dropped.

**Cost.** Up to 64 small files on each controller. One with a full disk logs that it keeps none.

**Test.** `WritesByTableTest`, `DroppedWritesTest`, `SalvageTest` and `HeapStoreTest`.
