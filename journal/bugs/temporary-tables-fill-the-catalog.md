# A user without grants can fill the catalog with temporary tables

Open.

**Found by** an independent tester (a model).

**How it shows.** Thirteen temporary tables with long defaults take the catalog's 8 MiB. The admin's DDL then gets `54000` until that session ends.

**Likely cause.** `CatalogStore.requireRoomFor` has one limit for all definitions.

**Not yet tried.** Give temporary tables a share of it, which alterations and samples must keep to as well.

**Test.** `TemporaryRoomTest`, marked `@KnownBug`.
