# Watermarks fell after the controllers were restored

**Found by** an earlier independent check (a model), after which the manual allowed it. An independent tester (a model) showed it again on real processes.

**How it showed.** All controllers came back from copies a few seconds old, while a table's tablet had no majority. With `on_stale = 'mark'`, ten of ten
reads gave a watermark 3.8 s below one that had already been returned, and lacked rows that it had shown.

**Cause.** A new leader of the controllers waited 3 s for a newer watermark, and then answered with the one that it had.

**Fix.** Controllers cannot tell a restart of all three from a restore, so either begins a new history, as a force does (`Doubts`). Each watermark records the
history in which it is known to be the highest. One from an earlier history is in doubt: queries wait, and then fail with `57P03`. The doubt ends in two ways.

- The watermark passes the time at which the new history was noticed, and every node has been heard or has had 3 s. Two of 1,200 seeds showed the need for
  that: the tablets had gone back too, and only one gateway knew that the clock had been ahead of the date.
- Both replicas of one shard report a bound that is no higher (`ServedBounds`). Each bound covers a watermark that was beyond doubt, and all the frontiers that its process has reported since.
  So a stuck table is still answered, marked, when only the controllers restarted. The bound must be from after the new history began: in one of 400 seeds the network repeated older reports.
  The watermark also catches up with frontiers from before the clock's break, with an unknown age, so restored controllers learn it again.

The replicas' word does not count once a node has reminded the controllers of a catalog. An independent tester (a model) showed why: the forgotten history had rebuilt the shard on a third server, and the two replicas that the restored catalog listed vouched for a watermark 15 s too low.

A read at a fixed timestamp needs no certainty, only a watermark that covers it.

A request also carries the time that its caller's clock has reached. A keeper that is behind it was restored with its memory, and doubts its watermarks at once.

The simulator used to switch its check of watermarks off once the controllers had gone back or were forced. It now checks them always.
`LostHistoryTest.controllersThatWentBackGiveOutNoWatermarkAheadOfTheirClock` demanded the lower watermark as an answer. It now finds it in the status, and demands a refusal.

**Cost.** Records and reports have new fields, and old ones replay unchanged.
A stuck table is refused if all the controllers and a replica of each shard have restarted or are down. The error names the `read_at` that works.

**Left.** With the check on, 5 of 1,000 new seeds failed, all within 4 s of a force of the controllers. In the one that was traced, those that it gave up were still running, cut off together with a gateway,
and gave it their stuck watermark after the forced ones had given a higher. That side looks just like a healthy cluster with a stuck table, so no fix exists. The manual said
that they do no harm, and now says this. The simulator skips those reads alone. A gateway that has heard of the force now rejects their answers.

Nor can anything help if every node in reach went back with the controllers, and the clock was ahead of the date: that looks just like a plain restart. The restore with memory has no test, since the simulator cannot stage it.

**Test.** `ForgottenWatermarkTest`, `StuckTableTest`, and `RisingWatermarks` in every seed. Two tests that demanded a refusal while the sample servers ran on now demand the very watermark that was forgotten.

## A fault of an earlier fix

To answer stuck tables after a restart of all nodes, a watermark that stood still was *parked*: its next rise made a new version of the catalog, which nodes save. Sample servers
also kept their bounds in a file over a clean stop. An independent tester (a model) restored controllers, gateways and sample servers from copies, left the tablet servers down, and got a watermark
16 s below one that had been returned. Both mechanisms are gone.

**Considered.** Trusting a parked watermark once a tablet server of the table has been heard. That server may be a copy too, or have been down all the while. The test restores one to show it.

**Why a restart of all nodes cannot be answered.** Take two runs that begin alike: the watermark is W, and all nodes stop. In the first, some set of nodes starts again, too few for the table to move.
In the second, their disks are copied, the whole cluster runs and returns a watermark above W, and the same set then starts from the copies, at the same date as in the first. Every node that is up has the same
disk, date and messages in both, so it acts alike. W is a fall in the second, and no later watermark can be read in either. So both must be refused. It makes no difference whether a sample server is among those that stay down.
The same holds if one replica of each shard has ended while the others ran on: those others may have been cut off while the higher watermark was given out.

None of the ways round it holds:

- **Every node is up and heard.** The set above may be all nodes but the lost replicas that make the table stuck. Those ran in the second run, and are lost in both.
- **A mark on disk, as of a clean stop or a parked watermark.** The copies have it too.
- **The stop was too short for a second run.** Only dates could say so, and the second run may set them back. If they are trusted, a stop is still longer than the one tick that a higher watermark takes.
- **`on_stale = 'mark'`.** It lifts the limit on age, not promise 3. The first release answered by giving W in both runs, which is the fall that this file begins with.

So promise 3 and an answer exclude each other here. `minitable.read_at` is exempt from that promise, and reads the same rows.

## Gateways are no witnesses

For a while a doubt also ended if every gateway had kept running and had been given no higher watermark. An independent tester (a model) added a gateway after the copies, read a higher watermark through it, and killed it.
The restored controllers knew nothing of it, the old gateway vouched alone, and the watermark fell. Old gateways would have to confirm a new one before it may read, so one dead gateway would keep a new one out. The rule is gone instead.

**Cost.** A stuck table is refused after a restart of all controllers and of a replica of each shard, though the gateways ran on.

**Test.** `ForgottenWatermarkTest.gatewaysThatKeptRunningDoNotVouchForOneThatCameAfterTheCopies`. The tests that demanded an answer on the gateways' word now demand a refusal, or are gone. One of them is in `StuckTableTest`, which then demands the answer once the table moves.
