# A table without a sample was read later than the sample that it was joined to

**Found by** an earlier check, and left as the design. An independent tester (a model) showed its effect.

**How it showed.** A writer deleted a host's pages and then the host. A join on a 100% sample counted 1,000 pages without a host, which there never were, in a
`REPEATABLE READ` block and in about one plain read in fifteen.

**Cause.** The source was read as it is now, and the sample at its older watermark.

**Fix.** The source keeps no old versions, but tablets know when they last changed. After its reads, a query checks that none of them changed past the watermark. If one did, it pins
the source, waits for the watermark to reach that change, and reads the samples again at exactly that timestamp. So the answer is of one moment, and still has every write to the
unsampled table that was acknowledged before. A block whose watermark or source is fixed already cannot move, and gets `40001`. A fixed pin now reports the changes that it took in while it was open.

**Rejected on paper.** Pinning the source for every such query: a pin is a write to each tablet's log, and rules out the kept sides. And asking before the reads as well as after, which
spares a wasted read but costs every join another round.

**Cost.** One more call to the unsampled table's tablets, unless a kept side has just made it. If the table changed within the last tick, the query runs twice and waits for a tick. Neither was timed.
While a sample is stuck, such a join fails with `72000` once the other table changes, even under `on_stale = 'mark'`. A 100% sample of that table avoids all this.

**Test.** `SourceBesideSamplesTest`. Four of its five cases failed before, and the fifth holds that a block can repeat its join.
