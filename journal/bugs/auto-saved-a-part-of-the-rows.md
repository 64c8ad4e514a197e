# The automatic rate saved a tenth of the rows

**Found by** an independent tester (a model).

**How it showed.** Once, on a busy machine, `CREATE TEMP TABLE AS SELECT *` saved 8,524 of 83,653 rows. The other gateway saved all.

**Cause.** By reading: a source that was too slow once was remembered as unreadable, and a list then came from the largest sample with only the usual notice. A source over the scan limit took the same path, which is how the test reaches it.

**Fix.** A statement that saves rows never takes a sample's list, remembers nothing, and fails if the source is slow. A plain list asks the source each time, and has a warning if a sample gives it.

**Cost.** Such a statement now fails with `0A000` or `53000`. A list, a `min` or a `max` whose source is always too slow scans for `max_staleness` at each refresh.

**Test.** `AutomaticRateTest.aPartOfTheRowsIsNeverSaved` and `aSamplesRowsAreListedWithAWarning`.

**Since 0.6,** a plain list is [exact or refused](../exact-or-refused.md#lists-and-extremes-under-auto) too.
