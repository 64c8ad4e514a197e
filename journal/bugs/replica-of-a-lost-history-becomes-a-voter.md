# A replica of a lost history became a voter of the restored tablet

**Found by** the simulator: seed 32003863, on ea10d4e1 with the stricter checks.

**How it showed.** A tablet moved to a new server. The controllers and its three former servers then came back from earlier copies, and made the same move at once. The new server was promoted within 2 ms, with no snapshot.
It kept the lost history's rows, and acknowledged entries that it did not store. So new writes had one copy fewer than they seemed to, and the loss was never listed, since a replica with a leader tells the controllers nothing.

Staging it showed a second fault. Without a second move the loss was listed, but that replica stayed for ever, and its server was unhealthy.

**Cause.** Both histories had elected a leader of the same term, so Raft took their entries for the same. A leader added any node that answered, whatever log it had.
And a replica was removed only by members newer than its own, which a restored group may not have.

**Fix.**

- A leader adds a node only once it has no log of the group, and tells it to remove one that it has.
- A replica without a leader, whose history the controllers have found lost and whose rows are in a file, is removed whatever its members say. A move that waits for that no longer puts it off.

**Considered.** Random jumps in terms make a collision rare, but a trimmed log matches anything.

**Cost.** A move to a server that still has an old replica of the tablet waits until that is removed. Not measured.

**Tombstones of the lost history.** A server on which that history ended the tablet, by a merge or by a later move, kept a tombstone that the restored group could not pass, so a move or repair to it never ended
(seed 32004051). The controllers now announce each move to its target. If that has a tombstone, it asks the tablet's leader, which answers after a read barrier and only if it is not frozen. In one history
that leader would be frozen, or have applied the removal. So if its members are older than the tombstone, the tombstone goes (`LostDepartures`). Letting the controllers clear it lost: a late message could bring a dead tablet back.
It costs one more call a second for each move that is under way.

**Left.** By reading, a replica whose lost history has only a new leader and no write is not found lost, and so stays.

**Test.** `LoneWitnessTest`. Without the first fix its second move hangs; the false voter itself was seen only in the seed.
