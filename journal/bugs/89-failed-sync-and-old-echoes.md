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
