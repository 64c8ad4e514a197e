# Rows expire early if every date leaps ahead

Open.

**Found by** review.

**How it shows.** All machines restart with dates ten years ahead. A minute later, a row that had six minutes left is gone.

**Likely cause.** `ExpiryTime` cannot tell the leap from a long stop, and catches up at ten times the pace of the clock.

**Not yet tried.** Hold expiry after a large leap until an operator accepts it.

**Test.** `SweepsTest.aLeapOfEveryDateExpiresNoRowThatIsNearlyDue`, marked `@KnownBug`.
