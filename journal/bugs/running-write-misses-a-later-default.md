# A running write misses the default of a column that replaces its own

**Open. Found by** an independent tester (a model).

**How it shows.** A `COPY` leaves `hits` to its default. Meanwhile a column is added, given that default by `SET DEFAULT`, and put in the place of `hits`. The copied rows have NULL there.

**Cause.** A gateway's rows end before columns that were added later, so they read as the default with which those were added.

**Not yet tried.** Counting a dropped column that had a default as one that the statement names, which would refuse the write.

**Test.** `StatementsAcrossDropsTest.aCopyGetsTheDefaultThatBothColumnsHave`, a `@KnownBug`.
