# Under the automatic rate, the source failed with the samples and joins waited for it

**Found by** review and a benchmark. Both were known issues.

**How it showed.** A look-up by key gave `72000` while the table's samples were stuck. In a run of `bench/fifth-corpus`, 145 panels that join on the start of a key timed out.

**Cause.** An answer from the source names a watermark, so it waited until the samples had reached that. And the test of whether a join names few keys waited for busy tablet servers without a limit.

**Fix.** If the samples do not catch up, the source is read without a watermark, and a notice says so. The test of keys gets half of the query's patience, after which the samples are tried.

The read's timestamp still binds its connection and its `REPEATABLE READ` block, so their later reads of samples wait, fail or are marked.

**Left.** Another connection, or a pooler's client that moves to one, can read an older sample, as after any exact query. The source keeps no old versions, so it cannot be read at the stuck watermark. To keep the order, either it must be refused, which was this bug, or everyone's reads of the samples must be, though they are within `max_staleness` or ask for marked answers.

At first a query with figures still failed unless the source had answered it before. Now any query that finds its samples stuck or gone reads the source, within the scan limit, which costs the tablet servers those scans.

**Cost.** Until the samples have been stuck for `max_staleness`, such a read waits that long and then runs twice.

**Test.** `AutomaticRateTest.theSourceIsReadWithoutAWatermarkWhileTheSamplesAreStuck` and `BusySourceTest`. The benchmark was not run again.
