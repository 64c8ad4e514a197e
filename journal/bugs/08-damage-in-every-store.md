# One bad block in each of three stores lost the tables

**Found by** review, and shown on real processes by an independent tester (a model).

**How it showed.** Each server met its bad block, in turn, while it sent a snapshot to the one before, and moved its whole store away. Every tablet on those servers was `unavailable`, the advice was `accept_empty`, and `kept_data` was empty.

**Cause.** Nothing read a store again once it was set aside, and the next damage deleted it.

**Fix.**

- A replica with no state, to which no member offers any, is read back from its node's damaged store (`Mender`), and its log does the rest. That alone brings back every tablet that has one whole copy.
- Rows that cannot be read come from another member's damaged store, if that copy has had exactly the same writes. A store is flushed before it is set aside, to make that likelier.
- Damaged stores are listed in `kept_data`, and only an operator deletes them. The status says to wait for the mending. `salvage --table` prints what can be read of one.

**Considered.** Filling a hole from a copy that ends at another write. A row that was deleted or changed in between would make the log's conditional writes come out differently.

**Cost.** The flush holds the server's loop (not measured). Several damaged stores can add up on one disk. One new call between nodes.

**Copies that end at different writes** were not mended at first. Now a member with an earlier copy applies its kept log to that in memory, up to the entry at which the asker's copy ends (`AdvancedCopy`), and gives the rows from there.
It gives none unless it arrives at the same branches and timestamps, and no write on the way depended on one of its own damaged rows. So the latest copy is mended, and the others take its snapshot. The replay is made again for each piece of 256 kB, and was not timed.

**Left.** The rows must be [salvaged](salvage-lacked-recent-writes.md) and loaded if no copy has them: all are damaged in the same rows, or a store cannot be opened, or the logs were trimmed meanwhile.
So too if over 64 MB were written between the failures, since the replay is on a running server's heap.

**Test.** `DamagedStoresTest`.
