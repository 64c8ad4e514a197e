# Forgotten tables were listed under old names

**Found by** an independent tester (a model).

**How it showed.** Two tables were made and swapped after the controllers' copy. A node that had missed the swap was the first to remind the restored controllers. `kept_data` called the obsolete table `docs` and the live one `staging`, and the operator discarded the live one.

**Cause.** Later reminders renamed only tables in service.

**Fix.** A kept table takes the name of the newest definition that any node remembers.

**Cost.** None.

**Test.** `ChangesInBothHistoriesTest.aForgottenTableIsKeptUnderItsLatestName`.
