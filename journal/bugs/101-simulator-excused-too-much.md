# The simulator excused whole key ranges, halts and clusters that never recovered

**Found by** review.

**How it showed.** It did not. A report or a force switched off every check of its keys, so no notice's time was ever checked. In a disaster any node could halt, and a cluster
that stayed broken passed as `refused`. All 10,000 seeds from 21,000,000 passed at 50f0e81a, with 10 such clusters and 44 halts among them.

**Fix.**

- An excuse covers single writes: those to its keys that committed after its time, and began before it was given. Such a write may be missing, and all else is checked as usual, samples and ages too.
- A force is excused by the text of its notice alone (`ForceNotice`). A listed loss excuses something only after a restore, and only if it is new.
- A refused write may never be applied, even if the network has repeated requests.
- Only a controller that a force has replaced may halt.
- A cluster must become whole, unless every controller's disk was damaged and none has its state.
- A listed loss is false after damage without a force, and after one tablet server went back alone.

**A fault of the simulator came out.** Commands of one instant drew the same request id. So of several forces at once only one was carried out, and all were excused.

**Tried.** Ordering lost and kept writes by timestamp alone failed right runs, since the clock can go back with the disks. While listed losses excused a force too, no seed of 200 caught a wrong notice.

**Cost.** None to the product.

**Left.** After a restore, a notice that is too late passes if a listed loss covers the write. A force whose notice never reached its caller has no time to check. Nor has "the keys from K on" in a notice, which is taken to reach the table's end. A write that a report covers may also reappear
before the cluster is whole; after that the new history would catch it.

**Test.** `PlantedBugTest`, with a notice and a listed loss that are too late, restored controllers that halt, and a tablet that cannot be forced.

**A judge that had become looser.** Any recovered table could list any loss, and be excused by it. Now that holds only for the one that the manual promises: all keys from 1970, of a table whose drop or truncation was forgotten, and never of the table that no command ends.
