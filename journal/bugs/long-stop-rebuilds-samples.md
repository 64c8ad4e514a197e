# A long stop rebuilt samples that lacked nothing

**Found by** an independent tester (a model).

**How it showed.** All nodes stopped for longer than `tablet.change_log_age`, and the sample servers returned last. Both replicas were sent their rows again, and a large sample gave `55000` meanwhile.

**Cause.** `ChangeLogTrimmer` moved a log's start to the cluster's time less that age, and so past every frontier. That had two mistakes in it.
The start passed a stretch in which nothing was dropped, and changes aged during a stop in which nobody could fetch them.

**Fix.** A table's log is cut just after the last change that goes, and changes age only while their server runs. Either alone leaves a case:
replicas that were killed lack the changes since their checkpoint, and those of an idle table may be the only nodes that stop.

A benchmark once found its 1% sample not ready after a restart. These causes give that symptom, but its logs are gone, so that it had one of them is not shown.

**Cost.** After a restart a server keeps its old changes for one more `tablet.change_log_age`, within `tablet.change_log_bytes`. A cut takes about 35 more seeks for each table that it shortens.

**Test.** `LongStopTest`.
