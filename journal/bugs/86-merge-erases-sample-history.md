# A tablet's merge erased the sample's recent history

**Found by** an independent tester (a model), on real processes with a tick longer than the default.

**How it showed.** Large rows were rewritten tens of times a second, and two tablets merged. A watermark of 4 s ago then gave `72000`, by `read_at` and in an open block.

**Cause.** The merge's entry takes at most 4 MB of changes. If the last 5 s had more, it took none. Both sample replicas were a tick behind, so both got a snapshot, which lifts their floors.

**Fix.** The entry falls back to the last second, and then the last 200 ms. Before it is proposed, each half waits for the sample replicas that answer to reach the time at which the merged log will begin.
The left half must too, since a tablet's log has one beginning for all its keys.

**Tried.** The first form still failed on real processes. It waited 3 s at most, where a catch-up takes two ticks of 2 s, and it overlooked the feeds of an idle left half. The second waited for a paused sample server too, which held writes for 3.3 s; a tester (a model) found that. One that has just been paused can still cost a second.

**Cost.** The frozen keys wait about a tick longer when changes are left out, and at most 3 s and three ticks for each half. Not measured.

**Left.** If both replicas of a shard are silent or further behind than that, and the changes do not fit, they still get a snapshot.

**Test.** `MergeSideEffectsTest`.
