# A table's name forged lines in a log

**Found by** an independent tester (a model).

**How it showed.** A name with a line break and a terminal escape reached the controller's log as it was, when the table's shards changed.

**Cause.** Only the log of slow statements escaped what it quoted. Any other message or exception could hold a name or a value.

**Fix.** A node's standard error escapes control characters in each line that is printed, stack traces included.

**Rejected.** Escaping at each call, of which the next would be forgotten. Another logging library, for its one pattern.

**Test.** `QuerySightTest.aTablesNameStaysTextInTheLogs`.
