# A quotient kept one bound where its divisor might be zero

**Found by** an independent tester (a model).

**How it showed.** For `sum(bytes) / sum(margin)`, with margins of both signs, 96 of 100 groups had one bound though the divisor's interval spanned zero. Only 57 intervals held.

**Cause.** Only the side whose own search crossed the pole was opened. Beyond the pole the quotient comes back from the other end.

**Fix.** `Propagation` first bounds each divisor, and each base of a negative power, by itself. If one spans zero, both sides are NULL, as the manual says.

**Cost.** One more propagation for each division. Not timed.

**Test.** Two cases of `DerivedEstimatesTest.anErrorThatNoBoundAllowsForOpensBothSides`, which failed before.
