# Hundreds of middling statements end the gateway

**Open.**

**Found by** an independent tester (a model).

**How it showed.** 600 sessions each sent one `INSERT` of 12,000 short rows at once. The gateway ran out of memory, or answered none for minutes.

**Cause.** By reading: `MessageMemory` leaves statements of up to 256 KiB out of its budget, and nothing counts their parsed and bound forms.

**Fix.** None has been tried. The gateway needs one account of bytes, which counts a statement until it ends.

**Test.** `MessageMemoryTest.manyStatementsOfMiddlingSizeShareTheBudget`, expected to fail. It shows the first cause only.
