# A second rollback of the controllers undid changes to roles and views

**Found by** an independent tester (a model), on real processes.

**How it showed.** After two restores of the controllers a dropped role was back, a revoked right too, and a view gave its old answer. Nothing was listed.

**Cause.** Roles and views are taken from a remembered catalog only if that knows their present version. The first recall had taken over a version of the forgotten history, which no later catalog counted as its own.

**Fix.** A catalog also knows the versions up to one that it has recalled. That needs nothing new to be stored, so it holds for clusters that have been restored already.

**Cost.** None.

**Test.** `OneHistoryTest.rolesAndViewsComeBackAfterASecondRollbackToo`.
