# A date before a line break ignored --date-order

**Found by** an independent tester (a model).

**How it showed.** Under `dmy`, a cell `01/02/2024` that ended in a line break was stored as 2 January.

**Cause.** The pattern's dot matched no line break, so the text reached the gateway as it was.

**Fix.** It matches any character.

**Cost.** None.

**Test.** `ImportTest.theOrderOfADateHoldsBeforeALineBreak`.
