# One oversized update failed other clients' writes

**Found by** an independent tester (a model).

**How it showed.** Beside an `UPDATE` that would take its row past 1 MiB, 514 of 6,782 small inserts of other sessions failed with `54000` and were shown its key. So did 100 of 100 good writes of one `writeAll`.

**Cause.** A client packs the writes of all its callers into one request, and the tablet refused the request whole. So did a full disk, deletes included, and malformed bytes.
A timeout's message also named the first key of the request.

**Fix.** A refusal is now the result of one mutation, which the tablet remembers like a commit timestamp. The leader marks those that it refuses before the log
(`Screening`), and the client words each error with the write's own key. In a list in order, those before the refused one are applied and those behind it fail. Bad bytes are thrown
when a `Write` is made. A timeout names the tablet.

**Options that lost.** Naming the refused writes and having the client send the others again lets a late copy apply a refused one behind a later write to its key.

**Cost.** New fields in the protocol and in log entries. Entries without `refuses_singly` replay as they did. The client reads each value once more; unmeasured.

**What is left.** The writes of one request share the deadline of its oldest.

**Test.** `ClientWritesTest`, `WriteQueuesTest.theErrorOfASharedRequestShowsNoKeyOfAnotherWrite` and `AdmissionTest.badBytesAreThrownBeforeTheyCanShareARequest`.
