# A tablet server leaves a file of rows though nothing was lost

Mended.

**Found by** the simulator, in 2 of 1,800 seeds: 700313 and 700737, at 6339afba and at 360f954c.

**How it showed.** "Files wait for an operator, though nothing was lost." That is a run's last check. Both seeds pass all the
earlier ones: every acknowledged write is there, every key is linearizable, the samples are exact, and no loss is listed.

**First cause (700313).** A replica that must go while the controllers are silent has its rows filed after 3 s. `Recollections` stores a record with the file's name,
and deletes the file once the controllers find that nothing was lost. The file is durable at once, but the record only at the store's next flush.
The power was cut between the two. Added logging showed that the server started with no record, so nothing ever deleted the file.

**Second cause (700737).** Tablet C merged into B, and B at once into A. One server had A and C, and its C never applied the freeze.
When its A came to absorb B, C was in the way. `Merger.clear` ends a replica only if it is frozen or is the absorbed tablet itself. It gives the controllers 10 s to remove any other, and
then abandons it as if it had been forced. Why the controllers did not remove it in time in this seed is not known.

The scripted test holds back their order. There the server also reports C's keys to `minitable.lost_writes`, though the table has all their writes.

**The mends.** A file that waits for the controllers' word has a mark beside it, which holds the record and is durable first. A replica that is in a merge's way leaves the server as any other does:
the controllers compare lineages, and its file stays only after a loss. Only a replica of a tablet that is known to be forced is still abandoned.

**Considered, and not tried.**

- Flushing the store before the file is written. The rows must still reach their file when the store cannot flush.
- Ending any replica whose keys the absorbed tablet covers. That is unsafe, since it may be the last copy of a lost history.

**Test.** `NeedlessFilesTest` stages both. Each checks the history first, so a real loss would fail it.
