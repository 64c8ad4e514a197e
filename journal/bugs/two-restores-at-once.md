# Two whole restores at once both failed

**Found by** an independent tester (a model). Nothing was lost. The cause is from reading, and the fix was not shown on real processes.

**Cause.** The later restore drops the unfinished tables of the earlier one, which then fails and drops them itself. The later one failed on the first table that had already gone.

**Fix.** Both kinds of cleaning up pass over a table that is gone.

**Test.** None, since the race cannot be forced through the public interfaces.
