# An expiry rule that was set again skipped its first wait

**Found by** an independent tester (a model).

**How it showed.** `RESET (ttl)` came during a sweep. When the same rule was set later, old rows were deleted at once, with no time to undo it.

**Cause.** The sweep found nothing more to delete, so no page was refused, and it logged its mark after the reset had cleared the last one. The renewed rule took that mark for its own. A sweep could also outlive a reset and a renewal, and go on deleting.

**Fix.** A sweep belongs to the mark after which it was due, and ends once the tablet has another or none. The log leaves out a mark whose rule it no longer has, which covers a reset that is logged but not yet applied.

**Cost.** One gated flag.

**Test.** `SweepsTest.aRuleThatIsResetDuringASweepWaitsAgainWhenItIsSetAgain`, and `TabletTest.theMarkOfASweepThatEndsAfterItsRuleIsLeftOut`.
