# An owner barred a column of an admin's history

**Found by** an independent tester (a model).

**How it showed.** An analyst marked a column of her table `unsampled` until the next time was taken. The admin's history then refused that column at all its times.

**Cause.** The controllers asked for the history's owner only when a drop cascaded.

**Fix.** They compare the columns before and after, for an alteration and for a successor. One that is newly dropped or unsampled needs the owner of the history.

**Test.** `SavedResultsTest.anOwnerTakesNoColumnFromAnAdminsHistory`.
