# Corrupt files and full disks

## A corrupt file costs the node's whole store

All the tablets of a node share one RocksDB, and a file holds rows of many. Rebuilding only the tablet whose read failed
looks cheaper, but the file stays, and the first compaction that touches it stops all writes. Removing one file cannot be
done for level 0, and would uncover older versions beneath it. So the store is set aside whole and every replica is fetched
again. The Raft log is kept, so the node keeps its votes and needs no new identity.

One trap was found by reading the replication code against ours. When an apply meets the corrupt block, the group counts the
entry as applied and the tablet does not. A snapshot taken in the next 50 ms would give a healthy node a state that lacks one
entry. The receiver now checks the index in the snapshot's header against the group's.

The simulator found another (seed 3087555): the store was reset while a snapshot of it was being sent. The next chunk failed,
as it must, but as an internal error, which the simulator takes for a bug. RocksDB fails the same way. A real node logged
the error and went on, and the receiver dropped what it had and started again, so no data was at risk. The sender now answers
`57P03`, as for any other snapshot that is no longer open.

## RocksDB's Java binding hides a full disk

The first version listened for RocksDB's background errors, stopped applying when one came, and went on when RocksDB
reported that it had recovered. Its tests passed, on the store's twin. The only sign of trouble was the line
`Exception in thread "Thread-1"`, with nothing after it, in the output of a passing test. Filling a real 30 MB tmpfs showed
two wrong guesses (rocksdbjni 11.8.1):

- The listener is never called for a flush without a write-ahead log. The Java enum lacks that reason, and the binding
  throws on a native thread. The store looked healthy while every write failed.
- The store did not recover in the 17 s that we watched after the space was freed, and Java has no `Resume`.

So the server now avoids the error instead. Writes are refused at a reserve of 512 MB. Below 128 MB nothing is applied and no
flush is begun. The store's health is probed with an empty batch. What is left is a disk that something else fills during a
flush: the node then stops when there is room again, and its restart replays the log.

Checked afterwards on a real cluster with each tablet server on a 900 MB tmpfs: `COPY` was refused with `53100` at the reserve.
With the rest of the disks then filled by another program, no node stopped; a write got `53100`, and a read waited. Once that
file was gone, all 50,000 acknowledged rows were there, `DROP TABLE` gave back 190 MB a node, and writes resumed.
