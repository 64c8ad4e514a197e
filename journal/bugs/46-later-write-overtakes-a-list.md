# A later write overtook `writeInOrder`

**Found by** review, and shown on real processes by an independent tester (a model).

**How it showed.** After `writeInOrder([a, z])` and then `put(z)`, the row had the list's value in 19 of 20 rounds. The manual excused it.

**Cause.** Only a list's next write was queued, so nothing held the place of the others.

**Fix.** A list takes a place in a line for each of its keys when it is given (`KeyLines`). A later write to such a key is queued once those ahead of it are in a request or have failed.
A list also no longer passes a waiting write to one of its keys after two queues are joined. The excuse is gone from the manual.

**Cost.** A write waits for an earlier list with its key, even while that list waits for another tablet. That [does not hold between a gateway's connections](batch-holds-later-writes-to-its-keys.md). Speed was not measured.

**Test.** `WriteQueuesTest.laterWritesToAKeyWaitUntilAListHasComeToIt` and `aListThatStopsLetsGoOfItsKeys`.
