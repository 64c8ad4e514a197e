# A gateway that was cut from every tablet server took over 5 s to write again

**Found by** the simulator: 5,698 of the 5,700 new seeds from 900000 on passed at c338605c. Seeds 902989 and 905368 stopped with "writes did not resume within PT5S", before their last checks. Only the first was traced.

**Cause.** It came with [the new relays](../a-thousand-servers.md#what-changed). A client first asks only the tablet's other replicas to relay. If it is cut from those too, its next search begins about 2 s later.
A write then went on to another replica, whose detour began afresh. The last of five detours was made about 5 s after the cut.

It grew with the cluster, since a later search asked four nodes at random, and most are tablet servers. With 18 a write ran out of time. A Java client knew no other node that would relay.

**Fix.** A search also pings its relays themselves. If none answers, it goes on at once to twelve others, first the gateways and sample servers that the controllers name with each answer about routes. A relay that is in use for one peer is tried first for the next.

Widening every search that fails was considered, and lost: after the loss of a zone, all clients would ping hundreds of dead servers through the same few gateways.

**Cost.** Up to four more pings in a search, and up to nine addresses in an answer about routes. Those come only from cluster version 0.5 on.

**Test.** `CutFromAllServersTest`, for a gateway and for a Java client.
