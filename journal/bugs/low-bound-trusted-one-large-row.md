# A low bound trusted one large row

**Found by** an independent tester (a model).

**How it showed.** One sampled row of 88 MB at 1% gave "at least 6,040 MB". In a simulation of one giant among 6 or 12 sampled rows, up to 100% of the low bounds of sums missed, and 96% of those of means.

**Cause.** The shift for skewness draws the low side in, and most with few rows.

**Fix.** A value that makes up over a fifth of the variance counts once, in sums and in means.

**Tried.** A rule for under five values alone, which left the cases above.

**Cost.** Heavy tails' intervals, which are mostly open above, now hold nearly always at ten rows. `KnownMisses` lists 77 more such cells, and `CoverageThroughSqlTest` one.

**Test.** `AmountsTest.lowBoundsHoldBesideOneLargeRow` and `oneLargeRowCountsOnceInALowBound`.
