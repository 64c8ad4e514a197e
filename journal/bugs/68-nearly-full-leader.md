# A nearly full server took the lead and did not serve

**Found by** an independent tester (a model), on real processes.

**How it showed.** A tablet server with 128 to 256 MB free won an election during another's restart. Writes and exact reads of its tablets hung until it had room, and `/health` gave 200.

**Cause.** Two limits disagreed. The store applied nothing under 256 MB, but a leader gave up only under 128 MB. In between it never applied its first entry, and its beats kept the others from electing.

**Fix.** The store has no limit of its own any more. It flushes earlier as the room shrinks, and applies entries for as long as it can hold them.
A store that applies nothing for 5 s, for whatever reason, gives 503 and says so in its beats. Its leaders then hand over, and nobody hands over to it, or to a log without room.
A leader without room now also yields to followers that are merely `full`.

**Considered.** Keeping such a replica out of elections. It may have the only complete log, so it has to be able to win and pass that on.

**Cost.** Two flags in the beats.

**Test.** `FullDisksTest`.
