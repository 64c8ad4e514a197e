# A user without grants can fill the catalog with temporary tables

**Found by** an independent tester (a model).

**How it shows.** Thirteen temporary tables with long defaults take the catalog's 8 MiB. The admin's DDL then gets `54000` until that session ends.

**Cause.** `CatalogStore.requireRoomFor` has one limit for all definitions.

**Fix.** One user's temporary tables may take a third of what the catalog has free, when one is made or altered. All admins count as one user.

**Cost.** That is at most 2 MiB of definitions for a user.

**Test.** `TemporaryRoomTest`.
