# Repeats of large messages filled slow links

**Found by** an independent tester (a model), on real processes.

**How it showed.** Sample servers on links with twice the bandwidth that the writes needed were paused for 30 s, and never caught up: 2.7 GB of catch-ups were sent for 244 MB written.
And of 30 merges of 3 MB at once, at 30 Mbit/s, 21 were still frozen after 200 s, and up to 29 tablets were unavailable.

**Cause.** A catch-up of 2 MB had 3 s, and a frozen tablet 8 s. After a timeout the same bytes were sent again, behind the copy that was still queued, so none was ever in time.
The controllers also froze any number of tablets at once, whatever they had to move.

**Fix.**

- Such a call's timeout is twice what the last one took (`Patience`). That covers catch-ups, backfills and merges, and the same fixed timeouts in a replica's fetch of entries or a snapshot, and in the copy of a sample replica.
- Catch-ups are sized to take about a second, as backfills are.
- A merge of over 64 kB waits, unfrozen, while 2 MB of others are under way on its servers. One that waits for lost servers holds up none.

**Tried.** At first a tablet whose size was not measured counted as empty, and a merge without a leader as idle. One round of elections then let all the others begin.

**Considered.** One long timeout, since a dead peer's connection is closed as silent anyway. A single lost answer would then cost a minute.

**Cost.** A peer that hangs with a live connection is asked less and less often, down to once a minute. A first catch-up takes four more round trips to reach its full size. Large merges on the same servers take turns. Not measured.

**Left.** The sizes that the controllers go by leave out the changes that travel with the rows, which can double them. Live segments keep their one second, which repeats nothing: the next message follows on the same connection, and learns what arrived.

**Test.** `SlowLinksTest` and `SlowFetchTest`. The timeouts of backfills, snapshots and copies have no test of their own.
