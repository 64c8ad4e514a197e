# A block dropped or renamed another session's new view

**Found by** an independent tester (a model).

**How it showed.** A block dropped, renamed or replaced a view. Another session meanwhile gave that name to its own view or table, and `COMMIT` hit that one.

**Cause.** Steps on views held only a name.

**Fix.** The block notes the identity of each view that a step ends. The gateway, and after the upgrade the controllers, give `40001` if one has changed or the steps would end another, also by a cascade. A view whose source was altered meanwhile now gives `40001` too, where it gave `55000`.

**Cost.** One field of the command.

**Test.** `DefinitionsInBlocksTest.aBlockTouchesNoViewButThoseThatItSaw`, and `NameIntervalsTest.aViewThatARivalReplacesAtTheLastMomentIsLeftAlone`.
