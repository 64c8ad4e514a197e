# A new user saw the statements of a dropped one of that name

**Found by** an independent tester (a model).

**How it showed.** A new analyst `kim` read the former admin `kim`'s texts in `minitable.panels`, `slow_statements` and `pg_stat_activity`.

**Cause.** Gateways listed, and compared, only the name.

**Fix.** Listings carry the role's id. It also decides who may stop a session, and which count against a connection limit. Gateways of 0.6 would refuse the field, so names still decide until `finish_upgrade`.

**Test.** `QuerySightTest.aNewUserSeesAndStopsNothingOfADroppedOneOfItsName`.
