# A nearly full server takes the lead and does not serve

**Open.** Found by an independent tester (a model), on real processes.

**How it shows.** A tablet server with 128 to 256 MB free won an election during another's restart. Writes and exact reads of its tablets hung until it had room, and `/health` gave 200.

**Cause.** Two limits disagree. `StoreKeeper` applies nothing under 256 MB, but a leader gives up only under 128 MB. In between it never applies its first entry, and its beats keep the others from electing.

**What a fix needs.** A replica that cannot apply must not take the lead while others can, and must hand it over. No fix has been tried.

**Test.** `FullDisksTest.aTabletIsServedAfterANearlyFullServerWasOfferedTheLead`, expected to fail. It uses a handover, not an election.
