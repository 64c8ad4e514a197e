# Temporary views filled the catalog

**Found by** an independent tester (a model).

**How it showed.** With 14 views of long constants, a user with no grants filled the 8 MiB. The admin could then neither make a table nor set her connection limit.

**Cause.** A user's share of the catalog counted only tables. Any change that made a role larger needed room.

**Fix.** One share covers tables and views. A change to a role needs room only for a setting of over 64 characters, which no limit is. So the catalog can pass its size by about 2 kB for each role.

**Test.** `TemporaryRoomTest`.
