# A sample server that was far behind gave 200 from /health

**Found by** review: an independent tester (a model) read it, and the simulator shows it.

**How it showed.** After a restart a replica opens at its last checkpoint, with all its keys. It was healthy at once, so a rolling restart could stop its twin while it was still catching up, and reads were then refused as stale.

**Cause.** Health asked only whether every key had a frontier.

**Fix.** Each replica must also be within 2 s of its table's watermark, as the keeper last gave it. A table that is stuck leaves its servers healthy.

**Cost.** A server that falls 2 s behind under load gives 503 until it has caught up.

**Test.** `LaggingReplicaTest`.
