# Salvage of damaged stores lacked recent writes that no damage had touched

**Found by** an independent tester (a model), on real processes.

**How it showed.** The same block was damaged in all three stores, under a writer, and a compaction found it. After the manual's procedure, 157 of 257 recent, acknowledged rows were in no output, and the force then ended the logs that had them.

**Cause.** RocksDB refuses to flush after a failed compaction, and has no log of its own here. So what a store had not flushed was only in the Raft log, which `salvage` did not read. The same held after a crash, and for writes between the failures.
Review found two more ways. Rows that had been deleted since the last flush were printed. And a hole in an old file hid the sound, later rows of those keys in other files.

**Fix.**

- A replica that cannot be mended copies its log into the damaged stores' folders (`LogKeeper`). So does one without state that a force ends, which waits for that.
- `salvage` applies that log with the tablet's own state machine, in memory, through splits and merges (`ReplayedTablets`). It says as of when each tablet is printed.
- A write whose outcome depended on an unreadable row is not guessed. Its key is left out and counted.
- The keys in a hole are listed from each file, and read singly.
- `--tablet` prints one tablet, since loading a table's other tablets would bring back their deleted rows.

**Considered.** Writing out the memtables at the damage covers neither a crash nor later entries. Reading the live log from `salvage` would not outlast the force. Applying the log to the damaged store would change a last copy.

**Cost.** The log since the last flush is on disk once more for each damaged store. `salvage` holds the rows that it names in memory. Not measured.

**Left.** No log is applied to a store that cannot be opened, or whose tablet records are damaged; `salvage` says so. Deletes are not printed, so an output with an earlier time may have rows that a later one has deleted.

**Test.** `SalvagedLogsTest`.
