# DDL in doubt took effect behind a pooled client's later statements

**Found by** an independent tester (a model).

**How it showed.** Behind PgBouncer with two gateways, a rename ended with `40003` while the controllers had no majority. The same client then read the old name and inserted a row. The controllers came back, and the row was in the renamed table.

**Cause.** Only the gateway that had sent the command knew of the doubt. The receipt that a pooled client carries covered only writes.

**Fix.** The receipt bears a mark while the client's command is in doubt. A session that is handed the mark has the controllers confirm its catalog before it resolves a name. A rename's fence now stops that table's reads and writes as well.

**Cost.** Such a client gets `57P03` for every table until the controllers are back, where a direct connection gets it only for those that the command names.

**Test.** `CommandInDoubtTest` has the mark. No test in the suite has the pooler and the fault together.
