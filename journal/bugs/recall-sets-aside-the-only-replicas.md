# Going back to before a force set the intact replicas aside

**Found by** an independent tester (a model), on real processes.

**How it showed.** Controllers and tablet servers came back from copies from before a force, and a gateway reminded them of it. All three replicas went to files, the only advice was `accept_empty`, and `salvage` printed none of their rows.

**Cause.** The tablet was given up again though its successor no longer existed. The directory still listed it, so its replicas were compared with themselves, and found to have nothing that the table lacked.

**Fix.** A replica stays until another tablet has its keys. Meanwhile the tablet is `unavailable`, says why, and is forced from those replicas.

**Cost.** The operator forces it again. The controllers cannot do that themselves, since the successor's servers may only be down.

**Test.** `LateReminderTest`.
