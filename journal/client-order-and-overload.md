# A client's order, and its retries under overload

## The order of a key's writes

A late copy of a write that was given up was ruled out only by the `finished_below` of a later request under the same id. That
pulled two ways. Queues needed ids of their own, or a force that joined their tablets let one finish the other's requests (seed
7139323). And a queue had to keep its id, or nothing ruled the copy out (seed 9024017). 2cfde16a shared an id only after a doubt, which
left the first fault for that case, and a new id after `sequence_taken` left the second. Merges would have made both ordinary.

The options were compared by argument. Only the last was built.

| option | verdict |
| --- | --- |
| One id, and one `finished_below` over all of a client's queues | True on any tablet. But one stuck tablet holds it back for 30 s, and the records on all the others grow meanwhile. |
| Requests expire at a timestamp, and the next write commits above it | The next write waits for the expiry. |
| A request raises the tablet's horizon to the time of the one given up | One number, and no ids. But a client with a short timeout would turn other clients' retries into `40003`. |
| Records by id and key range | A range map in each record, rewritten with each entry. |
| **Ids are never shared, and a request names those given up** | An id and a sequence number for each id that left a doubt. A merge is the union of the records. |

A window never drops a doubt. We looked for a safe moment and found none that is simple: an acknowledgement may come from one half of a tablet
that has split unseen. The price is 13 bytes a request for each outage that both outlasted a write's timeout and was followed by a split.

Writing the rule down showed a third fault. A write that was stamped again could bear a later time than the write that finished it, so
the horizon that replaces a forgotten record did not cover it. The record now takes the latest time that the client had seen.

## Overload that did not end

An attempt had one second. Then its answer was dropped and the request sent again, so once a server's queue was a second long, every
answer was wasted and each request came up to 30 times ([reads-off-the-loop.md](reads-off-the-loop.md#the-collapse-that-is-left)).

| option | verdict |
| --- | --- |
| A longer or doubling timeout | Slows failover, and a queue of 10 s still gets each request four times. |
| A timeout from each server's measured delay, as in TCP | Knows nothing at the start of a stall, which is when the copies pile up. |
| Ask the replicas who leads, with a probe for each tablet | With scattered writes there are as many probes as requests. |
| **Keep the call open, and send a copy only on evidence** | Chosen. A server that has answered a later call is not just behind. A silent one gets one copy a second from a client, not one of each request. |

A silent server still makes the client try another replica after a second, so failover takes as long as before. If that one points back, the client
goes on waiting for the first call. A request that is refused with `53000` now backs off to a second, where it stopped at 100 ms.

`OverloadTest` has 30 clients at two thirds of a server's capacity, and stalls the server for 4 s. The old client fails it. The new one
is level again within 12 s, which is what the spare third allows, with under 5% of copies and no failure.
