# Records in the cache counted as durable, and old echoes confirmed reads

**Found by** review: an independent tester (a model) read both. Tests show them, on a modelled disk and on the Raft core. Neither was tried with real hardware.

## After a failed sync

The node halts. Linux then marks the pages clean, so a start without a reboot read the records from the cache, and its own sync wrote nothing.
They counted as one of the copies, and a later power cut left a hole. Only a run's last write can have failed, so recovery now makes that write again before it syncs.
It costs one write at each start. `FailedSyncTest` shows it.

The other files do not have the fault, by reading: the arbiter's and the controllers' are replaced by new ones, and a file of RocksDB that failed is never listed.

## After a restore with memory

A process that learns that it was restored draws a new first round, but its sessions kept their echoes. Half of the time an old echo was above the new rounds, and
confirmed reads with no round trip, so a deposed leader could answer. A new run now clears the echoes. `ContactsTest` shows it.

## A wrong sample row behind a good checksum

A copy of a replica took such a row along, and so could replace the sound replica by a second wrong one until the hourly audit. Each copy is now audited within 5 s of being whole, at the pace of the background audit.
That costs the source one read of the shard's rows after each move, split or repair. `ReplicaCopyTest` shows it.

**Left.** The row is served until an audit reaches it. Only a comparison with the source can find it, and a query that made one would no longer be a query of the sample.
