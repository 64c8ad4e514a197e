# The limits on temporary tables did not hold

**Found by** an independent tester (a model).

**How it showed.** A user with no grants had 60 tables and 300 MB on two connections. `ADD PRIMARY KEY` stored 343 MB. Her open block filled a spool of 600 MB, so that a writer's load failed. 119 definitions of 1 MB in one block ended a gateway.

**Cause.** Each session counted for itself, by its tables' names, and only at the commit. A hidden table has no such name. Held definitions claimed no memory.

**Fix.** `TemporaryQuotas` counts for the user, and asks the other gateways: for each new table or view, and once for each megabyte.

- Tables and views count from their statement on, in a block too.
- Bytes count by the table's id, hidden or not, and from when a transaction holds them. Dropping or truncating a table now gives them back.
- Such a user's statements share at most 1 GB of a gateway's spool, and at most half.
- A block's definitions claim memory, and are limited to 16 MiB.

**Cost.** A user who is no admin waits for one round to the other gateways for each temporary table, and for 1 s if one is silent. That one's share is then left out, as are all others' until `finish_upgrade`.

**Rejected.** Counting in the catalog, which has the tables of sessions that have just ended, and knows neither held rows nor sizes.

**Test.** `TemporaryQuotasTest`, and `SpoolTest.oneUsersShareLeavesHalfOfTheSpaceToOthers`.

The tester's script for two connections still reports 33 tables, since it counts one that was refused. Counted in `pg_class`, they are 32.
