# Panels with an array column failed with `XX000`

**Found by** an independent tester (a model), on real processes.

**How it showed.** `FETCH … WITH TIES` that listed an array, and `GROUP BY` an array with a lone group, failed with "A batch with lists has to be loaded".

**Cause.** Decoding a batch threw at an array, so every reader had to know that it must not try. Two did not.

**Fix.** A batch always decodes. An array comes out as a `ListText`, which can be counted and passed on.

**Cost.** None.

**Test.** `AwkwardPanelsTest.allTheRowsGiveTheSourcesAnswerAndHalfOfThemSomeAnswer`, and `SameAsSourceTest` for `ARRAYS`.
