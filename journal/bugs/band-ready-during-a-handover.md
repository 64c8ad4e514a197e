# A band could become ready while its only replica was being given up

**Found by** review: an independent tester (a model) read it. It was not reproduced.

**How it would show.** A shard moves while a larger sample is backfilled. The handover is judged by the ready bands, and the new band by the old replicas. If both commands are in flight at once,
the sample is `ready` and no replica has it, so its reads fail until it is filled again.

**Fix.** Each command names what it was decided on: the handover how many bands were ready, and the keeper's the shards. The second to be applied does nothing, and is decided again.

**Cost.** Two new fields in commands. Old ones lack them, and replay as they did.

**Test.** `HandoverRaceTest` checks the handover's condition alone. The keeper's has no test of its own.
