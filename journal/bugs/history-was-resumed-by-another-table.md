# A stopped history was resumed by another table

**Found by** an independent tester (a model).

**How it showed.** Two tables' names agreed in their first 55 bytes. One took over the other's stopped history, and a shorter `keep` erased its three times. A new table also relabelled two columns that had exchanged names.
A table that had been renamed did not find its own history, and began a second.

**Cause.** A stopped history forgot its source, and was found by its own name, which may be cut.

**Fix.** It remembers its source's whole name until it is renamed itself. One that does not is refused if two tables could mean it. No name may move to another of its columns, unless the table has renamed that column since.

The tester's script now stops in its first case, since it does not expect the `42P07`. The test has both of its cases.

**What lost.** The table's id or ordinal would not outlast a restore, after which a history is meant to resume.

**Test.** `TableHistoryTest.aStoppedOneIsResumedOnlyByItsOwnTable`.
