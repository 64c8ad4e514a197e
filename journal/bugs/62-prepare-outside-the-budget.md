# SQL's PREPARE was outside the memory budget

**Found by** an independent tester (a model).

**How it showed.** 814 `PREPARE`s of 2 MB ran the gateway out of memory. The same texts, sent by the protocol's Parse, got `53200` at the 17th.

**Cause.** `PREPARE` counted every statement as 4,096 characters, and `DECLARE` every cursor as 4,096 bytes.

**Fix.** The parser notes the length of the statement that either keeps, and it counts as a parsed text of that length does, and never for less than before.

**Cost.** Long statements that were kept before may now get `53200`.

**Later.** A prepared statement also counts its result's columns, and a cursor its bound tree and [its rows](59-paging-sessions-end-the-gateway.md).

**Test.** `KeptStatementsTest`.
