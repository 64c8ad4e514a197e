# The Java client's `close()` hung, and left reads unanswered

**Found by** an independent tester (a model).

**How it showed.** With another thread in `writeAll`, `close()` never returned in 7 of 10 rounds. Of 200 reads on their way, none ended.

**Cause.** A list that was cut short never sent or released the writes that it had admitted, and `close()` waited for their room. It then stopped the loop and failed nothing.

**Fix.** A list is never cut short by `close()`. Every read, of rows, routes or a table's description, is noted until it ends, and `close()` fails those that are left with `08003`.

**Cost.** An entry in a set for each read; unmeasured.

**Test.** `AdmissionTest`.
