# A change on restored controllers undid the forgotten ones

**Found by** review.

**How it showed.** Controllers went back to a copy, and a role was made or edited before a node reminded them. A right that the lost history had revoked was back, and so was a dropped role. Views and a table's rates went the same way.
With controllers that were restored with their memory, and a lost history of over 16 versions, the lost side could win instead. After over 16 tables or splits, a table that had been made meanwhile left service.

**Cause.** All roles had one version, so one history's were taken whole. Whether a version or an id was shared was judged by the catalog's last 16 gaps.

**Fix.** The catalog lists its recent changes, each with its version and fingerprints of what it changed: a field of a role, a view, a rate, or a table's end. Two lists show what each history has done alone, and the recall takes the lost one's changes one by one.
Where both changed a thing, the controllers' own change stands, but a role gets the lower of the two kinds. A `REVOKE` is listed even if it found nothing to take. A table has ended only if the list says so.

**Cost.** Up to 2,048 fingerprints in the catalog, 49 kB by calculation, which do not count against its limit. Such a change takes two versions. A flag in a leader's first command begins the list, so older logs replay as they did.

**Left.** If a list does not reach back to where the histories parted, the old rules apply, as the manual says. Some bound is needed, since every node holds the catalog, and any of them may be the only one to remember.
A view is left out, with no notice, if the two histories' views would read each other, or if its source is gone.

**Test.** `ChangesInBothHistoriesTest`, whose expected failure shows that bound, and `LongAfterARestoreTest.aNewTableStaysInServiceHoweverLongTheLostHistoryWas`.
