# Under the automatic rate, the source failed with the samples and joins waited for it

**Found by** review and a benchmark. Both were known issues.

**How it showed.** A look-up by key gave `72000` while the table's samples were stuck. In a run of `bench/fifth-corpus`, 145 panels that join on the start of a key timed out.

**Cause.** An answer from the source names a watermark, so it waited until the samples had reached that. And the test of whether a join names few keys waited for busy tablet servers without a limit.

**Fix.** If the samples do not catch up, the source is read without a watermark, and a notice says so. The test of keys gets half of the query's patience, after which the samples are tried.

The read's timestamp still binds its connection and its `REPEATABLE READ` block, so their later reads of samples wait, fail or are marked.

**Left.** Another connection, or a pooler's client that moves to one, can read an older sample, as after any exact query. The source keeps no old versions, so it cannot be read at the stuck watermark. To keep the order, either it must be refused, which was this bug, or everyone's reads of the samples must be, though they are within `max_staleness` or ask for marked answers.

A query with figures that the source has not answered before still fails, since only a sample can say that it needs the source.

**Cost.** Until the samples have been stuck for `max_staleness`, such a read waits that long and then runs twice.

**Test.** `AutomaticRateTest.theSourceIsReadWithoutAWatermarkWhileTheSamplesAreStuck` and `BusySourceTest`. The benchmark was not run again.
