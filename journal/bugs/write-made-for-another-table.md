# A Java write with another table's key was stored, and stopped the sample

**Found by** an independent tester (a model).

**How it showed.** `Write.put` with a key of one column, given to a table whose key has two, was acknowledged. The source showed NULL in the key, both sample replicas failed and were rebuilt over and over,
and `DELETE` of the table's rows failed.

**Cause.** A `Write` holds bytes and knows no table. Only their size and framing were checked.

**Fix.** A table that a program has opened by name decodes each `Write` that it is given, encodes it again, and throws `22023` unless the bytes are the same (`WriteShapes`).
Deletes are exempt, so that `erase` can remove such a row that is already stored.

**Rejected.** Checking on the tablet's leader, whose loop is the write path's bottleneck. A Java client holds the cluster's key, so it is trusted to check.

**Cost.** `writeAll` and its kin encode each row twice, on the caller's thread; not timed. `put`, `insert` and `update` do not.

**Left.** Bytes of another table that are also a valid row of this one cannot be told apart. The client does not look at cells past its last column: refusing them,
as the first fix did, kept a program from writing back a row that has a newer column (`aRowWithANewerColumnCanBeWrittenBack`). [The leader checks those](java-row-of-a-wider-table.md).

**Test.** `JavaClientTest.bytesThatWereMadeForAnotherTableAreThrownAtOnce`.
