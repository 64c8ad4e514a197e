# A gateway that is cut from every tablet server can take over 5 s to write again

Open.

**Found by** the simulator: 5,698 of the 5,700 new seeds from 900000 on passed at c338605c. Seeds 902989 and 905368 stopped with "writes did not resume within PT5S", before their last checks. Only the first was traced.

**Cause.** It came with [the new relays](../a-thousand-servers.md#what-changed). A client first asks only the tablet's other replicas to relay. If it is cut from those too, its next search begins about 2 s later.
A write then went on to another replica, whose detour began afresh. The last of five detours was made about 5 s after the cut.

**The mend to try** is to go on to the other nodes in the same search. `bin/minitable simulate --replay 902989` shows it at that commit.

**It grows with the cluster.** With up to nine tablet servers and no other fault, simulated writes resumed within 4.6 s. With 18, one ran out of time. The likely cause is that a search asks four nodes at random, and most are tablet servers. No mend has been tried yet.

**Test.** `CutFromAllServersTest`, marked `@KnownBug`.
