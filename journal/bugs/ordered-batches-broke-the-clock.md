# Ordered batches were taken for a break in the clock

**Found by** an independent tester (a model), on real processes.

**How it showed.** Beside eight clients that wrote 5,000 rows at a time with `writeInOrder`, 11 of 15 `REPEATABLE READ` blocks failed with `72000`, for "a break in the cluster's clock". There had been none.

**Cause.** Each ordered mutation takes a microsecond, so a few requests put a tablet some milliseconds past the clock reading in their entry. Only one millisecond was allowed for counting. Beyond that the tablet began its era anew, and no earlier watermark of the table had an age any more.

**Fix.** An entry says how far it and those before it can count, and that much is allowed. The leader holds the entry's answers until so much time has passed (`CountedTime`). So a write is still never acknowledged before the clock has come within a millisecond of its timestamp, which is what ages rest on.

**Considered.** A larger allowance without the wait would understate ages on a machine that commits more than a mutation in a microsecond.

**Cost.** One tablet answers at most a million mutations a second. Entries have a new field; older ones replay as they did.

**Left.** A new leader, or a split's child, does not know what is still held. If its first entry comes within those milliseconds it begins the era anew, which refuses reads but understates no age.

**Test.** `CountedLeadTest`.
