# Someone's temporary table failed others' snapshots

**Found by** an independent tester (a model).

**How it showed.** `REPEATABLE READ` blocks on two healthy tables got `40001` while another session made and dropped a temporary table.

**Cause.** The first read pins all tables. If any failed, it gave up all that it did not name.

**Fix.** A table that fails, or does not answer a step within 3 s, is left out by itself.

**Cost.** None.

**Test.** `PinningTest.anExtraTableThatIsGoneCostsOnlyItself`.
