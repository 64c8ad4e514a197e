# A read from before a truncation blamed the clock

**Found by** an independent tester (a model).

**How it showed.** A sample read at a `minitable.read_at` from before a `TRUNCATE` failed with `72000`, as it must, but named "a break in the cluster's clock". There had been none, and its hint could not help.

**Cause.** A timestamp has no age before the clock's break, or before the time of its table's tablets began. Both had one message.

**Fix.** The second has its own.

**Cost.** None.

**Not a fault.** A column with a new name shows its default at a `read_at` from before it was added. The second release's manual says that existing rows read a new column as its default, and it did so at any timestamp.
The wider sentence, that no name is applied to older rows, was added after that release. Refusing such reads would break `SELECT *` under `read_at` after each `ADD COLUMN`, which that release answered.

**Test.** `RenamesAndOldRowsTest.aTimestampFromBeforeATruncationIsRefusedForThatReason`.
