# A history lost times at one watermark

**Found by** an independent tester (a model).

**How it showed.** In one `REPEATABLE READ` block a trend had three times, then two, one and none.

**Cause.** The record dropped an expired time at the next turn, while samples still served earlier watermarks.

**Fix.** It stays listed, with its limits, for an hour. The record notes what it has dropped, and a read at an earlier watermark gives `72000`. The controllers do not know the samples' retention, so they cannot go by that.

**Cost.** Up to 60 more entries in the catalog at the shortest period.

**Test.** `HistoryChangesTest.anEarlierWatermarkGoesOnSeeingItsTimesForAnHourAndIsThenRefused`.
