# Exact reads failed with `XX000` while tablets merged and split

**Found by** an independent tester (a model): 24 of 1,243 counts "reached outside their snapshot". None was wrong.

**Cause.** After a merge, two of the keys by which a snapshot finds its tablets lead to one. If that split between its two answers, the narrow answer replaced the wide one, though the wide one's keys still counted as covered.

**Fix.** The wider answer is kept. Fixing the pin already follows a split to its child. It costs nothing.

**Test.** `PinningTest`.
