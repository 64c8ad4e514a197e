# A force gave a time after the lost writes, and `salvage` hid them

**Found by** an independent tester (a model), on real processes. The second force and the choice of the survivor: review.

**How it showed.** Three servers came back from old copies after a move, and the tablet was forced. The notice's time was 28 s after the last lost write. `kept_data` said that the only
copy of 500 rows had nothing new, and `salvage` printed none. Restored rows that a force had lost were hidden too.

**Cause.** The time was the survivor's clock, which is the present once old copies have elected a leader. A file's rows were judged by that one time, even after a second force.
Restored rows keep their old timestamps. Old copies also outranked a replica with more writes, by their later term.

**Fix.**

- The notice gives the survivor's last change, or the point where it parted from another replica or from the controllers' witness (`Survivors`). It is 1970 if the survivor has had nothing but restored rows.
- A replica that is given up is sent the lineages that its keys have now (`Abandoner`), and works out where it parted from them (`Shortfall`).
- A tablet stores when it was first written. If that is after the parting, restored rows may have come after it too, and all its rows count.
- A replica that has all the writes of another, and more, is preferred to it.

**Considered.** Storing the survivor's lineage with the force. That misses later forces and rollbacks, and the entries that the survivor had not applied yet.

**Cost.** Two more calls before an old replica stops, and it waits for the successor to start. New fields in calls between nodes; the controllers' log is unchanged. The notice's time is earlier than it need be for an idle tablet.

**A file from between two forces,** found by review, kept the first force's time, so its note counted too few and `salvage` hid the others. A server that has such files now reads the list of lost writes every 5 s (`Recounts`).
If a loss of those keys began before the file's time and ended after it, the file is written again with all its rows counting. Going by any later force of the table lost: forcing tablets in turn would have blurred every note.
That costs one call every 5 s for each server with files, and room for a second copy of the file. One that was moved off its server keeps its time, and needs `salvage --all`.

**Test.** `ForceLossesTest`, and `ShortfallTest` for restored rows.
