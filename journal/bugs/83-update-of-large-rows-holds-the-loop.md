# An `UPDATE` of large rows held up other tables

**Found by** an independent tester (a model).

**How it showed.** During an `UPDATE` of one small column in 400 rows of 900 kB, a write to another table took 6.5 s. In one run with the fix, the slowest took 0.19 s.

**Cause.** An entry was bounded by the bytes of its requests, and not by those of the rows that they name. It is applied in one go on the loop that all tablets share.

**Fix.** An entry stops once it has read 4 MB of rows. A request that it has begun is answered for its first mutations, and the client sends the others again under the same
sequence number, as it does after a split. The leader proposes again the requests that the entry has not begun.

**Cost.** A round trip for each 4 MB of rows; the `UPDATE`'s own time was not measured. Entries without `read_bytes` replay as they did.

**Test.** `ClientWritesTest.anEntryTakesOnlyAFewMegabytesOfRowsAndTheRestFollowInOrder`.
