# A sum's low bound trusted one large row

**Found by** an independent tester (a model).

**How it showed.** One sampled row of 88 MB at 1% gave "at least 6,040 MB". For video bytes by host, over 80% of the listed intervals missed.

**Cause.** The shift for skewness draws the low side in, and most with few rows. With one, it left 69% of the estimate.

**Fix.** With under five values, the largest counts only as often as the low bound of a count of one row.

**Tried.** Counting it once in every sum. Six heavy-tailed laws then held more often than the target allows, at ten rows.

**Cost.** Low bounds of a few rows are lower.

**Test.** `AmountsTest.oneLargeRowIsTrustedNoMoreThanItsCount`.
