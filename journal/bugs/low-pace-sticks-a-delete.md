# At a low pace a DELETE stayed on one page

**Found by** an independent tester (a model).

**How it showed.** At the lowest `tablet.sweep_bytes_per_second`, a `DELETE` stopped after 2,000 rows.

**Cause.** A page waited for its turn longer than its gateway waited for the answer. It was then read, refused as late, and charged to the pace, which made the next attempt late too.

**Fix.** No page waits over a second for its turn. It is answered as busy, and asked for again with a new deadline. Expiry gives up its place in the same way, or it would always be first in line.

**Cost.** At a low pace, sweeps take turns by chance and not in order.

**Test.** `SweepsTest.deletesThatShareTheLowestPaceAllEnd`.
