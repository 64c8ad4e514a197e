# Watermarks fell after the controllers were restored

**Found by** an earlier independent check (a model), after which the manual allowed it. An independent tester (a model) showed it again on real processes.

**How it showed.** All controllers came back from copies a few seconds old, while a table's tablet had no majority. With `on_stale = 'mark'`, ten of ten
reads gave a watermark 3.8 s below one that had already been returned, and lacked rows that it had shown.

**Cause.** A new leader of the controllers waited 3 s for a newer watermark, and then answered with the one that it had.

**Fix.** Controllers cannot tell a restart of all three from a restore, so either begins a new history, as a force does (`Doubts`). Each watermark records the
history in which it is known to be the highest. One from an earlier history is in doubt: queries wait, and then fail with `57P03`. The doubt ends in three ways.

- The watermark passes the time at which the new history was noticed, and every node has been heard or has had 3 s. Two of 1,200 seeds showed the need for
  that: the tablets had gone back too, and only one gateway knew that the clock had been ahead of the date.
- Both replicas of one shard report a bound that is no higher (`ServedBounds`). Each bound covers a watermark that was beyond doubt, and all the frontiers that its process has reported since.
  So a stuck table is still answered, marked, when only the controllers restarted. The bound must be from after the new history began: in one of 400 seeds the network repeated older reports.
  A bound outlasts a clean stop in a file. The watermark also catches up with frontiers from before the clock's break, with an unknown age, so restored controllers learn it again.
- The watermark was parked: it had stood still for a second or two, and the controllers had recorded that. Its next rise then makes a new version of the catalog, which every node saves.
  If no node remembers a later version than the controllers, it has not risen. The use of a saved bound makes a new version too, so an old copy of that file is known.

Neither of the last two counts once a node has reminded the controllers of a catalog. An independent tester (a model) showed why: the forgotten history had rebuilt the shard on a third server, and the two replicas that the restored catalog listed vouched for a watermark 15 s too low.

At first there were only the first two, without the file and the catching up. A plain restart of a whole cluster then left a stuck table refused, even under `on_stale = 'mark'` or `read_at`.
A read at a fixed timestamp now needs no certainty, only a watermark that covers it.

A request also carries the time that its caller's clock has reached. A keeper that is behind it was restored with its memory, and doubts its watermarks at once.

The simulator used to switch its check of watermarks off once the controllers had gone back or were forced. It now checks them always.
`LostHistoryTest.controllersThatWentBackGiveOutNoWatermarkAheadOfTheirClock` demanded the lower watermark as an answer. It now finds it in the status, and demands a refusal.

**Cost.** A watermark that moves again after a standstill, and each clean restart of a sample server, sends the catalog to every node. That was not measured. Records and reports have new fields, and old ones replay unchanged.
A stuck table is still refused if it was not parked when all the controllers stopped, and each shard has a replica that crashed or is down. After a crash of both, the stores are as a rule behind the watermark anyway.

**Left.** With the check on, 5 of 1,000 new seeds failed, all within 4 s of a force of the controllers. In the one that was traced, those that it gave up were still running, cut off together with a gateway,
and gave it their stuck watermark after the forced ones had given a higher. That side looks just like a healthy cluster with a stuck table, so no fix exists. The manual said
that they do no harm, and now says this. The simulator skips those reads alone. A gateway that has heard of the force now rejects their answers.

Nor can anything help if every node in reach went back with the controllers, and the clock was ahead of the date or the table is stuck: that looks just like a plain restart. The restore with memory has no test, since the simulator cannot stage it.

**Test.** `ForgottenWatermarkTest`, `StuckTableTest`, and `RisingWatermarks` in every seed. Two tests that demanded a refusal while the sample servers ran on now demand the very watermark that was forgotten.

**An open fault of parking,** which an independent tester (a model) found. Controllers, gateways and sample servers that are restored from copies of a parked table serve its old watermark under `mark` while every
tablet server is still down. The code before refused. That state is just what a plain restart without the tablet servers looks like, so one of two promises must give way there. Refusing until some
tablet server of the table has been heard would keep the stronger one. It has not been tried, and has no test.
