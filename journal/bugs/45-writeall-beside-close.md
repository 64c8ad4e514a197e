# `writeAll` threw `08003` with half of its writes applied

**Found by** an independent tester (a model).

**How it showed.** Beside `close()`, `writeAll` threw and gave no futures, with 6,500 of its writes applied.

**Cause.** It asked for each write whether the client was open.

**Fix.** A call is let in once, as a whole (`Admission.whileOpen`), and `close()` waits for the calls that are in.

**Cost.** `close()` waits for the rest of a long list. Each call takes a shared lock; unmeasured.

**Test.** `AdmissionTest.closeWaitsForTheRestOfAListThatIsBeingGiven`.
