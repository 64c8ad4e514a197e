# A bad sector in a log ended its node at every start

**Found by** review, while looking for more of the [kind](75-unreadable-sector-on-a-leader.md). Only a test has shown it.

**Cause.** A start reads each file of the log whole, and so the controllers' saved state and an arbiter's tickets. Failed checksums were repaired from other nodes, but a failed read was not.

**Fix.** Up to 64 unreadable pages of a file are read as zeros, which makes them ordinary damage. That file is not used again for a later segment.
At first that [lost data to errors that pass](passing-read-errors-lose-the-log.md).

**Cost.** None without a fault.

**Left.** A node still refuses to start if the sector lies in or after its log's last write. Cutting that off could lose the last copy to a fault that passes. Start it with an empty folder.

**Test.** `BadSectorsTest`.
